# A copy and its original started the same instance

**Found by** the campaign of sites that share an archive, in one of 1,000 seeds.

**How it showed.** A backup preceded the log's first manifest, and its copy ran beside the original. The copy's manifest
hid records that the original had reported as archived.

**Cause.** Only a manifest showed another writer, and both had looked before either stored one.

**Fix.** A leader that finds no manifest stores a claim with its hosts, and then lists the claims. It forks if other hosts
have one.

**Cost.** One write and one listing per instance. If both fork, the pin of the instance that they leave is never released.

**Test.** `ArchiveUploadTest.copyAndOriginalThatStartAnInstanceAtOnceDoNotShareIt`.
