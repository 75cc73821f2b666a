# Overload and a missing codec were reported as an outage

- **Found by:** model-run tests of error messages
- **How it showed:** An append timed out with "no majority answered" on a healthy cluster: under overload, or when the
  nodes could not load zstd.
- **Cause:** Every timeout became `NO_QUORUM`. A linkage error closed the connection at each retry.
- **Fix:** A timeout after the answer `OVERLOADED` keeps that code. A node that cannot load a codec refuses the batch
  with the cause.
- **Cost:** Programs that retry `NO_QUORUM` should retry `OVERLOADED` too.
- **Test:** `AsyncSessionTest.timesOutAsOverloadedIfTheLeaderKeepsRefusingForThatReason`, `MissingCodecTest`
