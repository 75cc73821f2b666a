# 340. The time of `mvn verify`, possible flakes, and lost strictness

All runs shared a 32-core machine whose load was between 45 and 160.

## `mvn verify`

29 classes and 7 methods gained the tag `long`. `.ci/run` runs the same tests as before. On two cores, the first 27 tags lowered the CPU time from 1,216 to 1,034 s.
Both runs took over 16 minutes, since other processes used those cores. With all tags, at a load of about 50, it took 917 s of CPU time and 13 min 23 s. From the times of the tagged tests, 11 min 42 s should become about 8 min 30 s. **That is an estimate.**

## Possible flakes

| Test | Cause | Change |
| --- | --- | --- |
| `RecordingClientIT` | An election could fail a call with a timeout of 2 s, or discard the unanswered registration | It repeats those steps for up to 60 s. The final assertion is unchanged |
| `ObjectStoresTest` | A sleep of 50 ms ordered the failed read and the repair | The marker is a pipe, on which the store blocks before its retry |
| `ArchiveFaultsIT`, `ProcessFaultsIT` | They require a cut, which needs a checkpoint of every shard | A local run injects its first fault once every shard has one, or after 60 s |

No run of these failed. On three shared cores, however, a quiet log's last shard first opened after 45 s, and its first cut followed the last fault. With the wait, such logs had
at least three cuts. The wait takes a few seconds, and up to 17 s for a quiet log. No check, limit or seed changed, but the first assignment of a shard no longer meets a fault by chance.

A search for sleeps and short timeouts in the tests since release 0.3.0 led to no other change. `UnavailablePartitionIT` keeps a few single calls with a timeout of 4 s.

## Strictness

`quota-unknown-to-proxy` is the original mutant again. `QuotaTest.limitsTheFirstReadFromTheCacheOfAProxy` catches it, because the first message from a warm cache is as large as the credit.
The mutant removes two conditions. The scenario passes if only `isLoadedOnDemand()` is removed, since the other one takes the credit back before the first read.

Each rule of [entry 210](../decisions/210-late-readers.md) on a proxy's memory has a unit test that fails without it:

| Rule | Test |
| --- | --- |
| Cursors copy what they keep, and the caches shrink | `ProxyMemoryTest` |
| A current reader may overdraw the quota | `FanOutTest.readsForAReaderThatMissedAPushWhileOthersHoldTheQuota` |
| A reader that waits for a cursor holds no quota | `DeferredReadTest`, which is new |

**`PausedReadersTest` still passes without the first two rows.** A case that fails would need a memory limit or a delay close to what the fixed proxy needs, and so would be a flake.

## Seeds of the tests on limited links

CI runs these with seed 1, so they are deterministic there. At `732b83bf` that seed passes, and seeds 2 to 6 have 13 failures. None violates an invariant, and each is of a kind that
[review 299](299-seeds-of-the-link-tests.md) explains. Routes and stripes adapt only after they have measured a congestion, and the time for that depends on the links' rates. None was fixed, and no bound changed.

| Test | Failures | Result |
| --- | --- | --- |
| `StripedReadTest` | 6 | A lag of 20 to 61 ms, against less than 20, while the stripes settle |
| `SharedReadTest` | 3 | Eight separate clients need more than 5 s to share one copy |
| `LimitedBandwidthTest` | 3 | The slowest append takes 115 ms against 100 and 160 against 150 after a jump of the load, and 55 against 25 during a catch-up |
| `PausedHostRoutingTest` | 1 | A delay of 45 ms starts relays |
