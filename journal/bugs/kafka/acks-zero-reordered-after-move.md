# Records with acks=0 are reordered when their client moves to another broker

**Found by** reasoning about [an earlier fix](acks-zero-reordered-after-link-stall.md), and reproduced with librdkafka 2.0.2. **It is open.**

**How it showed.** The leader paused for 2.6 s, or the link of a forwarding node stalled for as long, and the client refreshed its metadata meanwhile. The log had record 542, and then record 446.

**Cause.** The client sent to the new leader while its former broker still had batches, and nothing linked the two connections.

**Failed attempt,** built in `1fe21981` and `b1c012a0`, and undone. A connection's first batch, and the first after a pause or a change of leader, waited until the log's other nodes had no older open batch of the same
user, host and client id. A node that did not answer was waited for during the 5 s in which its batches expire. That ended both reorderings without a loss. An independent test then found worse, with one stopped follower:

- The wait exceeded the client's timeout, and its next connection overtook the batches in the first one's socket. No node can see those. Guessing at such a backlog repaired one log, but not several on one connection.
- That guess made 20 producers of one host delay each other for good, by 1.6 s.
- A transfer during the wait dropped up to 930 records.

**Not built.** Fencing the former connection at the leader: default client ids are equal, so healthy producers would drop each other's records, and a new leader knows no fence. Forwarding nothing, as Kafka does,
keeps the order, but loses records in every transfer. Waiting only for nodes that answer would cover neither reproduced case.

**Test.** `MovedProducerTest` is expected to fail.
