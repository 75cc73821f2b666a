# A client of 0.2.0 skipped records above a restore

**Found by** a model that read the code; reproduced by an independent model-run test.

**Cause.** Only the client refused an offset without a position token above the restored offset, and release 0.2.0 has no such check.

**Fix.** The source refuses it for such a client, unless it reads for a consumer, whose checkpoint is of the current history. The request of 0.2.0
differs only by lacking its last field, which `@PresenceFlag` reveals. A new field would also have refused clients of 0.3.0, which check it themselves.

**Cost.** Above a restore, a client of 0.2.0 cannot begin a read from a time or a snapshot's offset either.

**Test.** `SubscriptionHistoryTest.refusesBareOffsetAboveRestoreToClientThatDoesNotCheckIt`.
