# `node ok-to-stop` counted a voter that only receives

**Found by** reading the check. A voter whose replies are lost stays current, but is part of no majority.

**Fix.** The leader's status lists the followers that it does not hear, and the check does not count them.

**Test.** `NodeChecksTest.voterWhoseRepliesDoNotReachTheLeaderDoesNotCount`.
