# `log trust-disks` took effect after the command had given up

Found by reading the code. The request waited in a paused node, which trusted its disk when it resumed.

**Cause.** The request named neither a run nor a time. A position does not help, since a paused replica's does not change.

**Fix.** The client first reads the replica's nonce and monotonic clock, and sends a deadline by that clock. The replica
checks both after it has asked the other voters.

**Limits.** Clients of 0.1.0 send no deadline. A suspended virtual machine may stop that clock.

**Cost.** One more round trip per replica.

**Test.** `LostMajorityTest.appliesTrustOnlyBeforeItsDeadline`.
