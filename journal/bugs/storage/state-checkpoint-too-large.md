# A state checkpoint could exceed the largest frame

Found by a model-run reading of the code; not shown on real processes. Snapshot manifests with long URIs could grow a log's state
beyond 64 MiB, and sending that checkpoint would halt the leader.

**Fix.** In format 2 a log refuses a snapshot once its manifests have 8 Mi characters. Consumers and sessions already had limits.

**Test.** `RetentionStateTest.refusesManifestsThatWouldMakeStateCheckpointTooLargeToSend`.
