# A partly refused batch was acknowledged and could not be read

Found by an independent model-run test of conditional appends. 1.4 million records were unreadable, and a key condition then halted three
nodes. A leader without the zstd library halted in the same way.

**Cause.** The leader copied the remaining records relative to the timestamp of the first of them, so each could grow by 9 bytes, past the
limit of decompression. `KeyLoader` let the exception reach the replica's guard.

**Fix.** The copy keeps the base timestamp, so no record grows. Readers accept a stored batch of up to 36 MiB, which covers whatever
release 0.3.0 could write; new batches keep the limit of 17 MiB. A batch that the leader cannot decode makes older key conditions
`CONDITION_TOO_OLD`, and is reported as `KEY_LOAD_FAILED`.

**Cost.** A client of 0.3.0 still cannot read a batch that was stored oversized.

**Test.** `CompressionTest.removingTheFirstRecordEnlargesNoOther` and `readsAStoredBatchOfUpToTwiceTheLimit`; `CompressedConditionsTest`.
