# An original deleted the records of a restore to an offset

**Found by** an independent model-run test of the archive, on real processes.

**How it showed.** After a trim of the original, the restored log failed with `CORRUPT_DATA`.

**Cause.** The pin named the last restored entry, but the objects that contain it are named by their own last index.

**Fix.** A restore replaces an index node that extends beyond its end by the node's children, and names the pin by the
last object. A sweep reads an older pin's roots instead of its name.

**Cost.** An older pin can keep later objects too.

**Test.** `ArchiveRestoreTest.originalKeepsTheObjectsOfARestoreToAnOffset`.
