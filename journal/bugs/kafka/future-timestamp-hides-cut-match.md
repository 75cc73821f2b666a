# A future timestamp hid other cut matches of a lookup

**Found by** a model-run review of [the fix that ignores such a record](future-timestamp-fails-lookups.md).

**Cause.** Only the highest timestamp of the deleted records was known. If that was ignored, all of them were, so a lookup
returned a later record where it should have failed.

**Fix.** From format 4, the index keeps up to 16 intervals below future timestamps in which no record has its timestamp
(`TimestampGaps`). A lookup passes deleted records only if one interval covers its time and the following hour.

**Cost.** Without that proof the lookup fails, as in release 0.3.0: for a future timestamp from before format 4, or in a
compressed batch of several records. Decompressing while an entry is applied was rejected, since a node can lack the codec.
Applying an uncompressed batch with a future timestamp reads its records.

**Test.** `TimestampLookupTest.refusesADeletedMatchBehindAFutureTimestamp`.
