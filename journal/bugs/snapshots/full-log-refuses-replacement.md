# A full log refused to replace the snapshot that held its floor

**Found by** an independent model-run test of retention: after a large first snapshot at an old offset, after `max-bytes` was lowered, and after retries had used the
command reserve of a small log. Appends stayed refused.

**Cause.** The leader refused every upload above 99%, although the use already included its room. And it counted a new snapshot once, but twice after its commit.

**Fix.** A replacement of the snapshot that holds the floor may always take that room. A snapshot that is larger than all others is refused if twice its size and
the records that it pins exceed 99%, unless the budget can grow.

**Cost.** A lagging publisher may have to advance before a large snapshot is accepted.

**Tests.** `FullLogTest.snapshotThatHoldsTheFloorIsReplacedAfterMaxBytesWasLoweredBelowTheUse` and `snapshotThatWouldPinTooMuchToBeReplacedIsAcceptedOnlyAtALaterOffset`.
