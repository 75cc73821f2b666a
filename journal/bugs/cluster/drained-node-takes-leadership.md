# A drained node asked a slow leader for the leadership

Found by an independent model-run test of the handover from slow leaders. The node led for about 0.1 s.

**Cause.** The follower's check did not know the node's state.

**Fix.** A node that the catalog does not list as active does not ask; the next voter does.

**Test.** `ReachableMajorityTest.drainedNodeDoesNotAskASlowLeaderForTheLeadership`, seen to fail.
