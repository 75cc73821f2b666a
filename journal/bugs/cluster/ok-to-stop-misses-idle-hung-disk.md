# `node ok-to-stop` counted an idle voter whose disk hung

**Found by** reading the check, and reproduced on five real nodes: with node 3's flushes blocked and no appends, it approved stopping nodes 4 and 5.

**Cause.** A hung disk showed only in a flush that was waiting, and an idle replica has none.

**Fix.** The check asks each remaining node to write and flush one file (`DiskProbe`). An entry in every log was rejected, since it would cost a flush for each log.
`node wait-ready` had the same gap, and now asks the same of its node.

**Cost.** The command takes 5 s longer while a disk hangs or a node is paused. A node of 0.1.0 answers without the test.

**Tests.** `DiskStallTest.idleNodeAnswersDiskProbeOnlyAfterAFlush`, `NodeChecksTest.currentVoterThatFailsTheDiskProbeDoesNotCount`,
`WarmUpReadinessTest.idleNodeIsNotReadyWhileItsDiskProbeFails`.
