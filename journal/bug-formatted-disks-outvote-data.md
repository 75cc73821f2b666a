# Formatting three replaced disks reused an acknowledged offset

Found by an independent model-run test of disk replacement with a provisioning script that formats every empty disk.

**Cause.** `format` declared that the directory had lost nothing, so three empty voters and two outdated ones elected a leader.

**Fix.** `format` only marks the directory. At its start, a marked voter of the metadata log asks the other founders, and founds the
cluster only if all voters answer and nobody knows of one. Otherwise it counts as an empty disk. Requiring every founder was
rejected: one dead host of a thousand would block the first start, while the first election needs all voters anyway.

**Cost.** One round of requests at the first start.

**Test.** `IdentityTest.reusesNoOffsetAfterThreeReplacedDisksAreFormatted`.
