# Two idle logs kept all of a node's memory for keys

Found by an independent model-run test of conditional appends. A third log refused conditions that were 200 records old.

**Cause.** A table freed memory only in its own log, and only when that log added keys.

**Fix.** `KeyMemory` gives each large table an equal share. A table may always grow to it, which wakes the logs above their share to drop their
oldest keys. The key hashes of waiting batches now also count toward the node's incoming batches.

**Test.** `KeyTableTest.takesItsShareFromIdleTables`.
