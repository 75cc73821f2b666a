# Formatting three replaced disks reused an acknowledged offset

Found by an independent model-run test of disk replacement with a provisioning script that formats every empty disk.

**Cause.** `format` declared that the directory had lost nothing, so three empty voters and two outdated ones elected a leader.

**Fix.** `format` only marks the directory. At its start, a marked voter of the metadata log asks the other founders, and founds the
cluster only if all voters answer and nobody knows of one. Otherwise it counts as an empty disk. Requiring every founder was
rejected: one dead host of a thousand would block the first start, while the first election needs all voters anyway.

A cluster's only founder, restored from before the cluster grew, elected itself at once and met a second leader of its term. An only
voter without a witness now waits 2 s, in which the real leader reaches it. This is no proof: it does not help during a partition.

**Cost.** One round of requests at the first start, and 2 s for a single node after a reboot.

**Test.** `IdentityTest.reusesNoOffsetAfterThreeReplacedDisksAreFormatted` and `keepsLogsWhenOnlyFounderIsRestoredAfterClusterHasGrown`.
