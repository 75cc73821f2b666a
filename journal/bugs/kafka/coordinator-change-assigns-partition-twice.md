# A change of coordinator gave a live member's partitions to another

**Found by** an independent model-run test of the Kafka clients.

**How it showed.** With one member inside a batch of 12 s, a transfer of the metadata log left a key on its oldest record, and Streams lost nine updates. A rewind of another partition did the same.

**Cause.** Membership is not replicated. The new coordinator, or a group that was reset, started a generation as soon as the first member had joined.

**Fix.** `Predecessors` makes the generation wait for the former members. A reset knows them. A new coordinator learns their number from the low bits of the generation in any heartbeat, and each one from its own requests. A member that was told to join again counts until it does, closes its connection, or exceeds the rebalance timeout.

**Failed attempt.** The first fix answered the heartbeats of a former coordinator's member with error 25. kafka-clients then sends no more, so a second change of coordinator lost it. They
now get error 27. A member that a reset or a refused commit has notified is still lost by a further change.

**Cost.** After a change of coordinator, a group waits for a session timeout if one of its members died too, and for up to 6 s if none reports its size. In that last case, a member that needs longer to find the coordinator is missed. So is one that loses its connection within a batch, after it was told to join.

**Test.** `ReplacedGroupTest`.
