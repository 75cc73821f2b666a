# Session names kept an empty log full

**Found by** an independent model-run test of full logs.

**How it showed.** 12,000 names filled the state checkpoints of a log of 8 MiB. It refused appends, named no cause, and
refused `session delete` too.

**Cause.** `Admission.canReleaseSpace` counted no session command as one that frees space.

**Fix.** A full log accepts the deletion. If checkpoints take over half of the budget, the error says so and names it.

**Test.** `FullLogTest.logThatIsFullOfSessionNamesAcceptsTheDeletionThatItsErrorNames`.
