# Session tables diverged after a restart, and nodes halted

**Found by** an independent model-run test of the core.

**How it showed.** In a log with 16,384 session names, a restarted leader opened a session that its peers refused. After an acknowledged
append in it, those four nodes halted, also after each restart.

**Cause.** [Removing an unused name](session-limits.md) left its replaced sessions. Decoding a state checkpoint made the last of them
the name's current session, so that replica had one more name to remove.

**Fix.** All sessions of the name are removed. A replaced holder then gets `SESSION_EXPIRED` instead of `SESSION_FENCED`.

**Test.** `SessionTableTest.decodedTableAgreesWithItsOriginalAfterANameWithAReplacedSessionWasRemoved`.
