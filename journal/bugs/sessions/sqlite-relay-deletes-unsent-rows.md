# The SQLite relay deleted unsent rows after a restore of its database

**Found by** an independent model-run test of the connectors. New rows got ids that the session had passed, and the example deleted them without appending them.

**Cause.** Only `PostgresOutbox` checked for a restore. Comparing the table's sequence is not enough, since the service can advance it before the relay looks.

**Fix.** The relay stores the highest id that it may have appended, and stops if the session is beyond that. `Outbox.fetchEntries` states the rule for other implementations.

**Cost.** One more transaction per 500 rows or less. An existing database needs its counter set once, as the error says. Starting it at the table's sequence would accept a database that was restored to before the upgrade.

**Test.** `OutboxRelayTest.stopsAndDeletesNothingIfTheDatabaseReusesIds`. The older test there kept rows by holding the write lock, which now also stops the append; a trigger keeps them instead.
