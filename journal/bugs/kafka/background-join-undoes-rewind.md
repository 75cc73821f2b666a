# A librdkafka member undid a rewind

**Found by** an independent model-run test of the Kafka clients.

**How it showed.** While the application processed record 99, an operator rewound the group to 0. The commit of 100 was accepted, and a successor replayed nothing.

**Cause.** Without a rebalance callback, librdkafka joins again on its own thread. The old commit then has the new generation.

**Fix.** `LostMembers` notes the members that were removed without leaving. A member that may be such a client cannot move a rewound checkpoint forward without `ReplayEvidence`:

- It commits less than it did before on the same connection.
- It commits a record that was appended after its join.
- It may be librdkafka, and has stayed for longer than `max.poll.interval.ms`, so its application has polled. It must then join once more, which discards the offsets that its client has stored.

**Rejected, not built.** Fetches as evidence: librdkafka also fetches in the background, so it has read the rewound records before the old commit arrives. An offset below a refused one: parallel
workers commit out of order. Time alone: with several partitions, a stored old offset outlives any number of polls.

**Failed attempts.** The first version dated the loss of an earlier coordinator's members at the next join, and so refused the first member under each coordinator. The second had only the first kind
of evidence, so automatic commits usually needed `consumer resume`. The third assumed a poll interval of 300 s for aiokafka, which sends none; a longer batch undid the rewind.

**Cost.** On an idle log, a member that replays to its old offset before it commits is refused for `max.poll.interval.ms`, and then replays again, unless an operator resumes it. One query per lease.

**Test.** `RewoundMemberTest`.
