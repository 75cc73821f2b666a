# The outbox relay exited while PostgreSQL was a standby

**Found by** an independent model-run test of the clients.

**How it showed.** The database restarted as a hot standby and was promoted 4 s later. The relay reconnected in between, threw, and relayed no later row.

**Cause.** SQLSTATE 25006, a write in a read-only transaction, counted as permanent.

**Fix.** It counts as transient. A relay that is pointed at a permanent standby now logs a warning at each attempt instead of exiting.

**Test.** `OutboxRunnerTest`.

**A standby that lags.** An independent model-run test of the connectors delayed the standby's replay. The relay read the old counter, and reported a restored database.
It now reads a counter that is behind once more with `FOR UPDATE`, which a standby refuses with the same transient state.
`PaymentsTest.reportsAReadOnlyDatabaseBeforeItJudgesTheCounter` failed before.
