# A member that lost its connection in a batch overlapped with its successor

**Found by** the author of [the stored membership](coordinator-change-assigns-partition-twice.md), as its limit.

**How it showed.** After a rewind, a member of kafka-clients 4.4.0 was still in a batch when its connection was reset. Another member got the partition at once.

**Cause.** A member that was told to join sends nothing. It counted as stopped once its connection closed, or once any client with its user, host and client id joined.

**Fix.** The group waits for that member's join or its poll interval. kafka-clients gets error 22 instead of 25, which it treats alike except that it keeps its member id, so its join
is recognized on any connection. A new client of librdkafka is told from a former member by the low correlation id of its first join. A member that was refused within a join without partitions processes nothing, and is not waited for.

**Rejected, from the clients' source.** Error 27 would keep the heartbeats, but a commit then throws another exception, whose message asks for a retry after the next poll. Error 22 makes librdkafka commit without a generation, like a reader with `assign`.

**Failed attempt.** Waiting after every closed connection. `close()` sends a last commit, and no LeaveGroup once that is refused, so a plain shutdown after a change of coordinator stopped the group for 300 s. A connection
that closes within 10 s after the refusal of a commit therefore still counts as a shutdown. A request that its client has abandoned counts as no notification.

Matching no join by host and client id failed too: a rolling restart then made a member of librdkafka, which drops its member id, wait 300 s for itself.

It did the same to a cooperative member of kafka-clients, which drops its id when a join is refused. An independent model-run test of the fix stalled 4 of 7 such groups, so their joins are matched again.

So did waiting for the closed connection of librdkafka, whose `close()` names no member after a refusal in the background.

**Open.** A closed connection still counts as the end of any client but kafka-clients. A new client of kafka-clients, kafkajs, Sarama or aiokafka, or one of librdkafka that has repeated its first join, is still taken for a disconnected member with its host and client id. A member that commits within a batch, and loses its connection in those 10 s, sends exactly what `close()` sends.

**Failed attempt: accepting the commits of a former coordinator's members.** A forward commit of kafka-clients was stored under the consumer's current epoch, if a Kafka client had set the checkpoint and no rewind, move or restore
was pending. In a test on the wire, the group then waited for a member that lost its connection after that commit, and the 15 existing cases of `ReplacedGroupTest` passed. But the commit also succeeded after a native instance had opened the
consumer, so a replaced member moved the checkpoint. The log cannot tell that opening from a coordinator's. It was not kept, and no real client ran it. An exact check needs each group's epochs in the catalog, and would still leave the
rewinds and the other clients.

**Cost.** A client that ends after the refusal of a heartbeat, as after a rewind, and before its next poll, delays its group for `max.poll.interval.ms`. Static members are replaced at once.

**Test.** `ReplacedGroupTest.waitsForAMemberThatHasLostItsConnection...` and `waitsForAJavaMemberThatThePreviousCoordinatorHasToldToJoin`.
