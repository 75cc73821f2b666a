# A node that was short of heap forgot answers and anonymous sessions early

**Found by** reading.

**How it showed.** Above a third of the heap, logs kept fewer than their 512 answers and 4,096 anonymous sessions.

**Cause.** The [budget](../../decisions/255-state-budget.md) halved both, since refusing checkpoints would have stopped the cuts.

**Fix.** Answers are compressed in blocks of 32, so that ordinary ones fit the heap of any permitted number of replicas. Further anonymous sessions are refused, and so are large commands of a log whose answers are large. Declarations of consumers count at their admission. Unsealed decision records and the HTTP listener's pools have bounds.

**Cost.** The refusal of anonymous sessions caused a [lockout](unclosed-sessions-lock-out-log.md), so they expire again.

**Test.** `StateSizeTest`, `CommandDeduplicationTableTest`, `IdlePoolTest`.
