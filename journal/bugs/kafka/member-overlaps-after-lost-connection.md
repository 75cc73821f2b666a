# A member that lost its connection in a batch overlapped with its successor

**Found by** the author of [the stored membership](coordinator-change-assigns-partition-twice.md), as its limit.

**How it showed.** After a rewind, a member of kafka-clients 4.4.0 was still in a batch when its connection was reset. Another member got the partition at once.

**Cause.** A member that was told to join sends nothing. It counted as stopped once its connection closed, or once any client with its user, host and client id joined.

**Fix.** Neither counts any more: the group waits for that member's join or its poll interval. kafka-clients gets error 22 instead of 25, which it treats alike except that it keeps its member id, so its join
is recognized on any connection. A member that was refused within a join without partitions processes nothing, and is not waited for.

**Rejected, from the clients' source.** Error 27 would keep the heartbeats, but a commit then throws another exception, whose message asks for a retry after the next poll. Error 22 makes librdkafka commit without a generation, like a reader with `assign`.

**Cost.** A client that ends between that error and its next poll delays its group for `max.poll.interval.ms`, as when `CommitFailedException` ends an application. So does any other than kafka-clients that loses
its connection in that interval. Static members are replaced at once.

**Test.** `ReplacedGroupTest.waitsForAMemberThatHasLostItsConnection...` and `waitsForAMemberThatThePreviousCoordinatorHasToldToJoin`.
