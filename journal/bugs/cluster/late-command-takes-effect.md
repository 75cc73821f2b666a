# A late or repeated command took effect

Found by independent model-run tests of the clients and the operator's tools. A refused `log delete` deleted the log when a
paused node resumed. A trim ran twice. A cancelled decommissioning resumed, a late move undid a later one, a late creation
restored a deleted log, and a checkpoint that was retried after 512 commands undid a rewind. A committed command was
answered `DISK_FULL` on its retry, and a deletion `NO_QUORUM` after its first step.

**Cause.** Several commands had no token or lost it on the way. A forgotten token was taken for a new one. Admission came
before the check of the token. The client took any refusal for the fate of all attempts.

**Fix.** One mechanism: `CommandStamps` in the client and `CommandHistory` in the log, the catalog and the access policy. A
command carries a token and an index that its sender saw first. A refusal is final only if it was recorded. A leadership
transfer carries the term.

The leader makes the check, so a log needs no new format. Trims and named sessions have a history of their own, because the
release consults the first one when it applies an entry, and both releases must forget the same tokens.

**Cost.** One more round trip per command, without a flush. A refusal by the controller writes a record.

**Test.** `LateCommandTest`, `AsyncClientTest`.
