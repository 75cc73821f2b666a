# Thousands of snapshot manifests occupied an event loop

**Found by** a run of default nodes at the limit on manifests.

**How it showed.** With about 6,000 manifests, each of three nodes used a whole processor, and 10,000 publications did not end within four minutes.

**Cause.** `BlobVerifier.listMismatchedNames` searched all manifests for each manifest, at every check of an active log.

**Fix.** It compares each manifest's own hash.

**Test.** None, since tests hold no speed targets. [Entry 325](../../measurements/325-remaining-limits.md) has the run.
