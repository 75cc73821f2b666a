# A store that hung stopped the uploads to all other stores

**Found by** an independent model-run test of the archive.

**How it showed.** With S3 paused, a log that was archived to a directory stayed unarchived for many intervals, and `retention explain` showed no problem.

**Cause.** All stores of a node shared 48 threads, one lock for creating directories, and the memory for uploads and reads. Calls on a directory had no timeout.

**Fix.** Each outermost root of `archive-roots` has its own threads, lock and part of that memory. Every call fails after 90 s. The leader's own read of the marker has the
same timeout as its followers', so a leader with a hung mount hands over.

**Cost.** With N roots, one root gets 1/N of the 64 MiB for uploads in progress, but at least one object. Stores under one root still share their limits.

**Test.** `ObjectStoresTest`.
