# `log trust-disks` on empty disks blocked the recovery of a restored log

**Found by** an independent model-run test of the operator's tools, on real processes.

**How it showed.** The command succeeded, but the log got no leader, and `log delete` failed with `NO_QUORUM` until a restart.

**Cause.** Empty replicas of a restored log never lead it. Trust still made them active, so they no longer counted as lost.

**Fix.** `TrustService` refuses if the log is restored and no reachable voter has an entry. Its error names the remedy.

**Test.** `ArchiveRestoreTest.refusesTrustInEmptyDisksOfARestoredLog`. `trustedEmptyDisksElectNoLeaderOfARestoredLog` now
trusts the consensus replica directly, and still fails without the check in the election.
