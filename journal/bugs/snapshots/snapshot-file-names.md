# The check for open snapshot files relied on their names

**Found by** an independent model-run test of the [check](snapshot-of-open-file.md).

**How it showed.** `/dev/stdin` of a here-string was refused, and a hard link of an open file was published.

**Cause.** The check resolved the file's name, and compared it with those of all descriptors.

**Fix.** A file with several links is compared by identity alone. One without a link is not checked: it exists only while it is open.

**Test.** `FileWritersTest`.
