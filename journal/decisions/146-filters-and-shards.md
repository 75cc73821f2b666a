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

## First measurements

All were on 32 cores with a load of 125 to 330 from other work, so only the counts mean anything. At 150,000/s no workload kept up, `peak` included.

| Run | Result |
| --- | --- |
| `filters.json` at 60,000/s | Verified; 1.02 and 1.01 bytes received per matching byte; the nodes used 4.7 cores. In one node's profile, 75% of the Java samples were on the filters' threads, mostly parsing records and hashing keys |
| `conditions.json` | Verified at the 82,000/s that it reached |
| A scan of 2 GB of compressed records without a match, on the leader | 870 ms; the slowest concurrent append took 13 ms |

Each subscription parses and hashes every record again. If a quiet run misses the goal, first share each batch's key hashes between subscriptions,
and merge a subscription's queued messages into one task.
