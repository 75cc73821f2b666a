# Recompression and the eviction of shards caused elections

Found by independent model-run tests of conditional appends and of shards. Other logs on the same event loop lost their leaders too.

**Cause.** The leader recompressed each partly refused batch on its event loop. Each shard's decision record sorted all consumers, and its
eviction visited them four more times.

**Fix.** `BatchRewrite` recompresses on the compute pool, while that log admits nothing else. It then checks the log's space again, since the
remainder may compress worse. Storing the remainder uncompressed was rejected: it can be a thousand times larger. `DecisionEvidence` follows a
series of removals incrementally, and writes the same records as before.

**Cost.** A log recompresses one batch at a time.

**Test.** `CompressedConditionsTest`, `DecisionEvidenceTest`.
