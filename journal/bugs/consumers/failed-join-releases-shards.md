# A failed HTTP join released its shards, and a repeated one waited for seconds

**Found by** an independent model-run test of HTTP consumers, as two leads; both were then reproduced.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `leave` failed with `DISK_FULL`, but another instance got the shard. The position that was not checkpointed was lost, so its records were repeated | Any failure closed the instance, which leaves | A request with an `instance` suspends it after a failure | `FiltersAndShardsTest.instanceKeepsReadingWhileAFullLogRefusesItsCheckpoints` in `examples` |
| After a lost response to a poll of 3 s, the repeated request waited for 5.8 s of its lease of 6 s | Each renewal took a new sequence, and the leader refused the repetition until it had caught up, by one in 2.4 s | A resumed instance takes a new sequence only if its report has changed or a renewal has failed | `ShardTest.resumesTheSameStateAgainWithoutDelayAfterALongPoll` |
| A request with an outdated `instance` got `NO_QUORUM` from a healthy log | The timeout ignored the leader's refusal | It reports that refusal, with the code `OVERLOADED` | `ShardTest.refusesAnOutdatedStateWithoutBlamingTheMajority` |

Renewals with equal sequences have equal reports, like the attempts of one renewal, so their order does not matter.

**Cost.** If a request with an `instance` fails for good, or its client disconnects, its shards move after the lease of 6 s instead of at once. The repetition of a request in which the
instance's shards changed still waits 2.4 s per change.
