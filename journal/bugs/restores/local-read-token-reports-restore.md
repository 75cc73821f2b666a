# The token of a local read reported a restore that never happened

**Found by** an independent model-run test of position tokens.

**How it showed.** A local read began beyond its replica's end. Its offset and token later got `HISTORY_DIVERGED`.

**Cause.** The first token names the leadership at the replica's end, but a later one had written the records before the offset.

**Fix.** The source states no leadership in that case, so the offset counts as one without a token until a record arrives. That also corrects clients of 0.3.0.

**Test.** `SubscriptionHistoryTest.statesNoLeaderEpochIdToLocalReaderBeyondEnd`.
