# A cluster's only founder can answer for a second cluster

Found by reading the founding rules. The only founder is formatted again, or restored from before the cluster grew while
it is cut off. It then leads a metadata log of its own, and denies that logs exist. [The marker](restore-hidden-by-reboot.md) has since fixed this, except on a new host.

**Why no rule prevents it.** Its configuration and disk name no other node. After a reboot, it has exactly the state of a
new or restarted cluster of one node, which must start by itself. Its peers tell it otherwise only once they reach it.

Considered: without a reboot, the witness could record that the log had gained voters. A restore of all nodes to that
copy looks the same to the founder, so it would then wait for `log trust-disks`.

**Test.** `IdentityTest.isolatedRestoredFounderDeniesNoExistingLog`.

**On a new host.** `format` now requires `--new-cluster` of an only founder whose marker lists no peer. A loopback address
is exempt, which keeps local scripts working: all its members share the host and so its marker. Without its marker,
it needs the option if the host has a witness or a marker of another node of that cluster id. Tests:
`NodeCommandsTest.formatOfOnlyFounderWithoutMarkerRequiresNewCluster`, `MainTest`.

**Still open.** After a reboot and the loss of all nodes' markers, nothing that the configuration names differs from a first start.
Requiring the option always would break every local script that follows the manual of 0.3.0.
