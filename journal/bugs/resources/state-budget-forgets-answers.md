# A node that was short of heap forgot answers and anonymous sessions early

**Found by** reading.

**How it showed.** Above a third of the heap, logs kept fewer than their 512 answers and 4,096 anonymous sessions.

**Cause.** The [budget](../../decisions/255-state-budget.md) halved both, since refusing checkpoints would have stopped the cuts.

**Fix.** Answers are compressed in blocks of 32, so that ordinary ones fit the heap of any permitted number of replicas. Further anonymous sessions are refused, and so are large commands of a log whose answers are large. Declarations of consumers count at their admission. Unsealed decision records and the HTTP listener's pools have bounds.

**Open.** Kafka producers are still forgotten early: they never close, so a refusal would in time lock out every new one. A follower with a smaller heap is not protected, because the leader does not know its budget.

**Cost.** Anonymous sessions that were never closed can keep an exhausted node refusing new ones until an operator runs `session expire`. An independent model-run test found that lockout before the command existed.

**Test.** `StateSizeTest`, `CommandDeduplicationTableTest`, `IdlePoolTest`.
