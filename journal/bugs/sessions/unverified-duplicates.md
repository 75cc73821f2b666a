# A record that could not be compared was reported as a duplicate

**Found by** an independent model-run test of the clients.

**How it showed.** Other content got 200 and was not stored, if its number preceded the session's last 16 runs, was skipped under 0.1.0, or
belonged to a record that was deleted or that the user might not read.

**Cause.** Whatever could not be compared counted as equal.

**Fix.** The client sends a digest of each numbered batch, and the session adds it to a run. Old runs are merged instead of forgotten: digests
add up, and the offsets bound each number. `DuplicateCheck` confirms a record by an equal one within those bounds, or a whole run by its
digest, which needs no read. Anything else gets `NUMBER_UNVERIFIED`. Numbers from 0.1.0 are searched for in the log. Over HTTP the check now
takes its memory from the quotas for reads.

Refusing all that the last runs lack was rejected: it breaks the repetition of an import in a log with other producers, or after a cut.

**Cost.** Two checksums per numbered record in the client, 8 bytes per batch in an entry that has one, and 20 larger runs per name instead of 16.
The remembered answers to openings no longer hold a copy of the runs.

**Still open.** (Matches by content within a merged run were [fixed later](equal-record-hides-other-number.md).) 0.1.0 kept only the
last number, so for a deleted record a skipped number and a stored one leave the same state. Refusing both would break the repetition of
an import across the upgrade, so they pass if a later record of the input is confirmed. A true retry of a number within a sparse Java batch
is still refused, since the log knows only the last of its numbers; a batch per gap would cost such producers their batching.

**Test.** `RecordsTest.comparesOldNumbersWithTheLogAndDeletedOnesWithTheirDigest`, `NumberHistoryTest`,
`SessionTableTest.doesNotTrackTheNumbersOfFormat1`.
