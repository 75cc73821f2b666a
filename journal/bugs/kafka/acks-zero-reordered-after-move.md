# Records with acks=0 were reordered when their client moved to another broker

**Found by** reasoning about [an earlier fix](acks-zero-reordered-after-link-stall.md), and reproduced with librdkafka 2.0.2.

**How it showed.** The leader paused for 2.6 s, or the link of a forwarding node stalled for as long, and the client refreshed its metadata meanwhile. The log had record 542, and then record 446.

**Cause.** The client sent to the new leader while its former broker still had batches, and nothing linked the two connections.

**Fix.** `ConnectionOrder` holds a connection's first batch, and the first after a pause or a change of leader, until the log's other nodes have no older open batch of the same user, host and client id
(`CheckOpenBatches`). A node that does not answer is waited for until its batches have expired. One that has just stalled, or has a backlog, reports open batches, since some may be unread in its sockets.

**Failed attempt.** Only a forwarding connection counted as having a backlog. kafka-clients then timed out on a connection that waited for a paused node, and its next connection overtook the
batches in the first one's socket.

**Rejected, not built.** Fencing the former connection at the leader: default client ids are equal, so healthy producers would drop each other's records, and a new leader knows no fence.

**Cost.** One request to each replica per such batch, so for every batch of a producer that sends less than one per second. Within 15 s after a node has failed, the first such batch of a client waits 5 s. It needs format 4.

**Limit.** No node knows a batch that is delayed between the client and its former broker. A client that names no software is also checked only on the log's replicas in a cluster of over 32 nodes.

**Test.** `MovedProducerTest`.
