# A reader of a log that a restore had discarded hung

Found by an independent model-run test of restores. The reader got neither records nor an error.

**Cause.** The log's id was beyond the restored catalog, so every node took its own catalog to be behind, and answered with
a retriable error.

**Fix.** For such an id the node reads the current catalog, and answers `UNKNOWN_LOG` if that lacks the log too.
It does so only 10 s after the first such request, because a restore of the metadata nodes alone unlists intact logs for
a few seconds.

**Cost.** One barrier per such request; without a metadata majority the retriable error takes 250 ms.

**Test.** `RestoreTest.endsReaderOfLogThatWasCreatedAfterBackup`.
