# A projection of a full log took a power loss for a restore

**Found by** an independent model-run test of projections.

**How it showed.** Its restart failed with `HISTORY_DIVERGED`, although its state was correct.

**Cause.** The full log refused the checkpoint that confirms the new history, and the runner applied records anyway.

**Fix.** A full log admits that one checkpoint per consumer, and the runner applies nothing without it.

**Test.** `FullLogTest.projectionConfirmsItsHistoryOnceAfterTheReserveIsUsed`.
