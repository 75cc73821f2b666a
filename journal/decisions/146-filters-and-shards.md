# Filters and shards

An exporter received 30.6 MB to keep 0.6, and a slow indexer could not run as several processes. The options below were compared by
reasoning; only the chosen ones were built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Progress without matches | A scanned offset beside the payload, which leaves base offsets without a check | Batches that cover every offset and hold only the matches. The reader's check for gaps is unchanged |
| Older replicas | A new request type, which fails during an upgrade | The reader applies the filter again, so a replica may ignore it |
| Decoding once | An index of every entry's records | Uncompressed records are scanned in place; filters share the decompression of others |
| Shards | A table of checkpoints in one consumer, which every retention rule would have to know | Each shard is a consumer with its own epoch and snapshot kind |
| Assignment | Leases as entries, which grow an idle log, and which a full log refuses | Memory of the leader, rebuilt from renewals in 2 s. Epochs alone decide who may checkpoint |
