# A leader's clock that was 4 s behind hid records from a read by time

**Found by** an independent model-run test of clocks.

**Cause.** `ClusterClock` kept a node's own time within 5 s of the majority's, in both directions.

**Fix.** A heartbeat's delay can only make a peer look earlier, so a majority that looks later is later. A clock that is over 5 ms behind that bound
now follows it. A clock that is ahead only adds older records to a read, and keeps its tolerance.

**Limit.** The corrected time lags by the delay of a heartbeat. A node whose peers give no majority keeps its own clock.

**Test.** `ClusterClockTest.correctsClockThatIsSlightlyBehindDespiteDelayedHeartbeats`.
