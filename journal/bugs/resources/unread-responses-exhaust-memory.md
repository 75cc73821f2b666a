# Unread responses ended a node

**Found by** a model's review of the memory bounds, and then shown on a real process.

**How it showed.** 100 native and Kafka connections sent small queries and read nothing. A small node ended with a memory error.

**Cause.** Unread responses were bounded only per connection, and unanswered native queries not at all.

**Fix.** All send queues of accepted connections share a `ResponseBudget`, beyond what the quotas for records have granted. Above it,
the connection that has read nothing for longest is closed. Unanswered queries and commands have one limit per node, above which a
connection that has eight gets `OVERLOADED`.

**Failed attempt.** Counting only bytes and writes. Each tiny Kafka response has a buffer of its own, whose objects filled the heap
first, and so did the native queries that were not yet answered. A buffer now counts 512 bytes more than it holds.

**Cost.** A lock per flush that leaves bytes unsent, and two counter updates per query or command. Not benchmarked.

**Test.** `ResponseBudgetTest`, `NodeMemoryTest.refusesRequestsBeyondTheNodesLimitOfUnansweredOnes`.
