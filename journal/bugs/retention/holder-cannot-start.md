# The projection that held a full log could not start

**Found by** an independent model-run test of retention.

**How it showed.** Refused producers used up the reserve with sessions, and the projection then got `DISK_FULL` at every start.

**Cause.** It begins with `RegisterConsumer`, which never counted as freeing space. Nor did a consumer count as a holder if its snapshot held the floor.

**Fix.** A holder may register, open and rewind. Sessions get half of the reserve, and a projection outlasts a refused checkpoint.

**Test.** `FullLogTest.holderCanStartAfterTheReserveIsUsed`.
