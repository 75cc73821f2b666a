# Stale instances, kinds and tokens of shards

[Review 157](../reviews/157-changed-tests.md) found four defects by reading. `ShardCommandsTest` and `AccessControlTest` reproduced all four before
the fix. They had one cause: a shard is a consumer, but the checks looked at the request, or at one shard, and not at what the log stores.

| Defect | Rejected | Chosen |
| --- | --- | --- |
| An instance outlives a registration with another count, and checkpoints unread records | A comparison in the client, which protects no other client. A filter in each checkpoint, which enlarges the most frequent command | Opening a shard names the filter, and the log refuses any other. A registration changes every epoch, so a checkpoint needs such an opening |
| Stale instances take part in the division | A check against the registration, which does not know the number of partitions | Only instances with the same count form a group |
| Two teams declare one kind | Owning a kind by its name without suffixes, which changes the replay of format 2 for names that look qualified | The check and its digest cover the stored kinds, which one method of the request derives |
| A shard that is registered by its own name has no suffix | Refusing that | Qualifying is idempotent, and the log does it at each registration and opening |
| A token is checked against shard 0 | One token per shard | The consumer's name stands for a summary with the newest epochs and the lowest checkpoint. Dry runs and HTTP use it too |

The same kind of fault was in two more places. A read from a consumer's checkpoint with another filter returned a token that could checkpoint, and
completing a registration on a partitioned log did not compare the filters.

With 24 shards and 8 processes growing to 12, while one was killed and one paused, every key continued after 6.5 s in the one run that printed
its time, on a loaded machine. `ShardedConsumerIT` requires 10 s.
