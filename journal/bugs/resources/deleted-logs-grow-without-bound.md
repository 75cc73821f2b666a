# Each deleted log kept memory for good

**Found by** reading.

**Cause.** The catalog kept the end offset of every deleted name. Each node also kept the log's removal, its last known leader and its archive's store id.

**Fix.** Beyond 65,536 names the catalog forgets the quarter with the lowest ends, and keeps the highest of those for every unknown name. No name thus reuses an offset. The three maps have limits.

**Cost.** After that many distinct names, a log with a new name no longer starts at offset 0.

**Test.** `CatalogDeletionTest.boundsTheNamesOfDeletedLogsAndReusesNoOffset`. The three maps have none.
