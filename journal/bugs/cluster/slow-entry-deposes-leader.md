# A leader stepped down although its entry was still arriving

**Found by** a model's reading of the fix for [large frames](large-frame-looks-like-silence.md).

**How it showed.** If a majority needed over 4.6 s for one entry, the leader stepped down, and its successor started again.

**Cause.** The watchdog for hung disks counted only flushed entries. After 15 s, followers also stopped counting the frame as contact.

**Fix.** A voter that keeps reporting, lacks the next entry and has seen no heartbeat from after the stall began is still receiving, which
counts as progress. The 15 s now end at the start of the current frame, so they still detect a replica that is silent between frames.

On five real nodes, a record of 15 MB at 6 Mbit/s then took 21 s and no election.

**Cost.** A leader with little bandwidth no longer loses its role by accident when an entry is large.

**Test.** `ReachableMajorityTest.keepsLeaderWhileOneFrameArrivesForLong`. It replaces a test that was expected to fail, but did so after 2.4 s
and for another reason: it did not simulate the receiver's confirmations.
