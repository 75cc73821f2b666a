# A log that was created again reused offsets

**Problem.** A Kafka fetch and a stored offset name only a log and a number. A reader at 100 whose log was deleted, created again and
filled with 300 records skipped the first 100. Checks per connection caught only readers that stayed connected.

**Fix.** `LogDeleted` carries the end offset, which the deleting node or the controller reads after the log's deletion entry. The catalog
keeps the highest end of each name and puts it in the next descriptor. The empty log's tail has that offset, so consensus is unchanged.

| Question | Options | Choice |
| --- | --- | --- |
| How the log gets there | A first entry that takes offsets without records; the descriptor | The descriptor. An entry's record count has 32 bits, and every reader of entries would need the special case |
| Who turns 0 into the first offset | The replica; the client | For reads, the client and the Kafka listener, from the location. A client of 0.2.0 takes a batch at another offset than it asked for as corrupt and retries; `BELOW_FLOOR` tells it what to do. Commands are resolved when applied |
| All replicas are lost | Refuse the creation without `--first-offset`; report ends to the catalog; jump | Jump by 10^14, which is 21 years of 150,000 records a second. A reported end is only a lower bound, and a refusal stops Kafka's CreateTopics |
| Many deleted names | Forget the oldest; share a maximum among them; keep all | Keep all, at the name plus 12 bytes in a snapshot. Forgetting breaks the rule, and a shared maximum moves the start of unused names |

**Wrong at first.**

- The Kafka group code took a floor above 0 for a cut, and would have refused every new group.
- Starting a projection's "newest snapshot" at the first offset would have let a projection with state from the deleted log run and apply nothing.
- Every simulator seed with an explicit first offset was refused: a new cluster's first creation was checked before `ClusterFounded` had set the format.

The checks per Kafka connection stay, for restores and for `--first-offset 0`.

**Tests.** `RecreatedLogTest`, `DiscardedHistoryTest`, the invariant `OffsetsAreNotReused`.
`run-faults local` runs on logs that were created again; `record` does not, because the upgrade test starts it on an older format.
