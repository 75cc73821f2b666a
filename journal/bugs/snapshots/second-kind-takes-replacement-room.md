# A second kind's snapshot took the room for replacing the first

**Found by** an independent model-run test of [snapshot admission](full-log-refuses-replacement.md). The use reached 114%. The snapshot that held the floor then
could not grow by 1%, and an equal replacement took the node beyond `disk-capacity`.

**Cause.** Only a snapshot larger than all others was checked, although the first of a kind replaces nothing. The records that other kinds pin were ignored for it.

**Fix.** Every snapshot that is larger than the one it replaces is checked, with room for the largest. A first one counts what the other kinds' snapshots pin.

**Cost.** A new projection may have to wait until the others have published.

**Test.** `FullLogTest.firstSnapshotOfASecondKindWaitsForTheReplacementThatNeedsItsRoom`.
