# Appends were acknowledged behind a log's deletion

Found by an independent model-run test of the operator's tools: up to 71,456 records were acknowledged beyond the end offset in
the deletion's decision.

**Cause.** The leader checked appends against the applied state, so it admitted those that arrived before the deletion committed.

**Fix.** After it appends a deletion, the leader holds all proposals until that entry is applied. Refusing them at once would be
wrong, because the deletion itself may be refused.

**Cost.** A refused deletion delays appends by one commit.

**Test.** `LateCommandTest.acknowledgesNoAppendBehindADeletion`, seen to fail.
