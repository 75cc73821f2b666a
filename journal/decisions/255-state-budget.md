# 255. The replicated state has a budget per node

The limits per log allow about 30 MB of sessions, refusals and answers in each of 4,096 partitions, which no heap holds. Lower fixed limits
would harm a node with few logs.

Each replica therefore adds an estimate of its state to a total for its node, and the leader acts on its own node's total. A log within its
equal share of the budget is never restricted. [The limits](../../docs/reference/limits.md#replicated-state) give the steps.

- Replicas must forget the same things, and their heaps differ. The leader so appends the counts to keep as an entry (`STATE_LIMITS`). Counts
  rather than bytes keep the estimates out of the disk format.
- What only serves a late retry goes first. Forgetting it turns a definite answer into `OUTCOME_UNKNOWN` or `SESSION_EXPIRED`, never into a
  wrong one.
- Session names and consumers cannot expire, so new ones are refused. A leader counts what it admits once per voter until its next
  measurement, because a partitioned registration reaches all leaders at once.

Refusing new work instead of forgetting was rejected for answers, anonymous sessions and Kafka producers. Only new work makes those expire, so
the refusal would never end, and refused checkpoints would also stop the cuts. By calculation, a heap of 4 GiB reaches that step at about
9,000 replicas that each hold 512 answers to checkpoints, or 500 that each hold 4,096 anonymous sessions.

Not covered: a node with a much smaller heap than the leaders of its logs.
