# 248 The last rows before 0.3.0

Commit `7b6f149b`, on 32-core AMD EPYC guests that ran nothing else. Each section had a fresh guest, and every run is listed.

## `mvn verify` on two cores

One run of `taskset -c 0,1 mvn -B verify -Dmaven.test.failure.ignore=true`, without root, from a clean tree with all dependencies downloaded.

**It took 11 min 45 s, and misses the limit of 10 minutes.** None of the 3,289 tests failed, and 11 were skipped. It used 934 of the 1,410 available CPU seconds.

| Module | Seconds | Slowest test classes, in seconds |
| --- | --- | --- |
| `simulation` | 197 | `SimulationRunTest` 63, `StorageCrashTest` 51, `MutantTest` 18 |
| `storage` | 81 | `SegmentRecoveryFuzzTest` 7 |
| `core` | 60 | `RetentionPropertyTest` 11 |
| `fault-tests` | 59 | `RetentionCommandsTest` 14, `GracefulShutdownTest` 11 |
| `server` | 59 | `AccessControlTest` 11 |
| `kafka` | 50 | `GroupTest` 7 |
| `examples` | 37 | `FiltersAndShardsTest` 20, `ClientGuideTest` 9 |
| The other ten | 158 | `StoredDataTest` 11 |

The four slowest classes take 152 s together. Without them the build would take about 9 min 13 s; that is a subtraction, not a run.
