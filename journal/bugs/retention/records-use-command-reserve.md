# Records used up the reserve for commands

**Found by** an independent model-run test of the core.

**How it showed.** After one large record had started a refusal, small ones filled the log, and the first checkpoint got `DISK_FULL`.

**Cause.** Every byte since the start of the refusal counted.

**Fix.** Only bytes above the refusal threshold count.

**Test.** `FullLogTest.recordsAfterAnOversizedOneDoNotUseTheReserve`.
