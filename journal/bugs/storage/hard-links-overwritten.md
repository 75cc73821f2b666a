# A backup of hard links was overwritten

Found by an independent model-run test of the operator's tools: sealed segments of a `cp -al` copy changed.

**Cause.** Deleted segments were reused in place. The same held for the last segment, the hard state, the indexes and the
write-ahead log, which the first report did not compare.

**Fix.** A file with another link is never reused or trimmed. Recovery replaces a linked hard state or unsealed segment by a copy,
and a linked write-ahead log file or index is deleted before it is written again.

**Cost.** The first start after such a backup copies each log's last segment, and needs the space for it.

**Test.** `HardLinkTest` compares every file.
