# A late CreateTopics could take effect

**Found by** the review of the fix for late commands. Not reproduced.

**Cause.** The Kafka listener sent a token but no index, so the controller could refuse a repeated attempt only for 1,024 commands.

**Fix.** The listener first reads the catalog's index, as the native client does. That round trip also lets a node that was paused notice that the
client has closed its connection. A Kafka request has no token, so one whose client is still connected counts as new.

A related lead was refuted: a repeated `log create` during the log's deletion creates nothing, because one record removes the log and stores the answer
(`LateCommandTest.creationsThatAreRepeatedThroughoutADeletionRestoreNoLog`, which passed without a change).

**Cost.** One read barrier per topic.
