# A paused Java member ended with error 44

**Found by** an independent model-run test of the Kafka clients, as a lead.

**How it showed.** A member of kafka-clients 4.4.0 was paused beyond its session timeout. Its successor committed, and the log was cut. After the pause, `poll()` threw `IllegalStateException`.

**Cause.** Its fetch at the old position overtook the heartbeat that makes it join again. A pause below 20 s hid that, since the node still had the records that it had read ahead.

**Fix.** After 6 s without a fetch, a connection gets empty responses instead of that error for 5 s (`PauseDetector`). So does a new connection of kafka-clients that continues
where this node has last served a client with its user, host and id.

**Failed attempt.** With only the first rule, three of five runs still failed. The likely cause is a pause beyond `request.timeout.ms`, after which the client reconnects.

**Rejected, not built.** The same delay on every connection. It would also cover a member whose leader has moved during the pause, but a new reader that polls briefly would see an idle log.

**Cost.** A slow reader with `assign` learns of a cut up to 5 s, or one fetch, later.

**Open** if the member's first fetch after the pause goes to another node, or to one that has restarted. A restart continues at the checkpoint.

**Test.** `PauseDetectorTest`, and the script `paused-kafka-member-reads-below-floor`.
