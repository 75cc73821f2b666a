# The scrub passed damaged copies that were intact in the page cache

Found by a model-run review (journal/95). Snapshots, state checkpoints and indexes were read through the page cache.

**Fix.** `OpenOption.UNCACHED` evicts a file's clean pages when it is opened. The scrub uses it for every file, also for segments on
a file system without direct I/O.

**Cost.** A download that runs during the scrub of its snapshot reads from the device.

**Tests.** `StorageDamageTest.scrubFindsCheckpointThatIsIntactOnlyInPageCache` and `scrubFindsBlobThatIsIntactOnlyInPageCache`.
