# A rehearsal of a restore wrote to the original cluster

**Found by** a model-run review, and then shown on real processes.

**How it showed.** A backup of three founders and a joined node was started at other addresses while the original ran. A record that was
appended to the copy appeared in the original's log.

**Cause.** A copy has the cluster's UUID, and its stored catalog has the addresses of the nodes that joined. Only the controller looked for a
second process at a node's former address, and only once that node had registered.

**Fix.** A starting node whose stored catalog lists it at another address asks there, and exits if a process with its id answers.

**Limits.** The check runs beside the start of the replicas. A copy whose original is down or unreachable looks like a node that has moved,
and keeps running. The operations guide therefore asks for a separate network.

**Test.** `IdentityTest.endsBackupThatStartsAtOtherAddressWhileOriginalRuns`.
