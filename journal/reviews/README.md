# Reviews

| Entry | Contents |
| --- | --- |
| [21 Simulator findings](21-bugs-found-by-simulation.md) | The bugs that the simulator found |
| [37 Retention review](37-retention-review.md) | What `explain` got wrong, and a review of changed tests |
| [81 Running the manual](81-running-the-manual.md) | Overtaken HTTP requests of a session, and the caveats that remain |
| [90 Second check](90-second-check.md) | Two losses in the write-ahead log's replay; fault runs with sleeping logs, moves and separate machines |
| [91 Strictness review](91-strictness-review.md) | Which changes to tests and invariants made them weaker, and what was tightened |
| [95 Assumptions review](95-assumptions-review.md) | Netty, the JDK, Linux and Kafka against their sources; five mismatches |
| [96 Design review](96-design-review.md) | Classes that were split, code that was removed, and what was left |
| [99 Final check](99-final-check.md) | Fault runs with native, Kafka and HTTP clients, two delays in recovery, and one failing seed |
| [Restore detection check](restore-detection-check.md) | A backup of 0.1.0 that ignored its marker, a founder that could not be formatted again, and a test that had lost its bug |
| [Benchmark, files and pipes](benchmark-files-and-pipes.md) | Stalls of the wrong cluster, stalls without an end, and an empty snapshot checksum |
| [Kafka fixes](kafka-fixes-review.md) | Six faults in forwarding, upgrades, re-created logs and commit metadata |
| [Restore detection](restore-detection-check.md) | Markers, upgrades with power losses, and copies of a cluster |
| [Position tokens](position-tokens.md) | Stale requests, projections after a restore, and `--exec` |
| [Kafka fixes](kafka-fixes-review.md) | Forwarding, suspended commits and re-created logs, with stock clients |
| [Benchmark, files and pipes](benchmark-files-and-pipes.md) | Wrong `verified` results, stalls that outlived a run, and checksums |
| [153 Read proxies](153-read-proxies.md) | Refused backlog reads of many logs, and delays behind paused HTTP readers |
| [151 Leadership and shared votes](151-leadership-and-shared-votes.md) | A vote that could be lost, a needless discard, idle cost, and relaxed limits |
| [Partitioned logs](154-partitioned-logs.md) | A deletion that ignored a consumer, partial registrations, rights and topic settings |
| [156 Archive](156-archive.md) | Records lost to a replaced store, restores, and the tests of the snapshot quota |
| [157 Changed tests](157-changed-tests.md) | Weaker relay and filter tests, snapshot kinds of shards, and a changed shard count; by reading only |
| [203 Payment features](203-payment-features.md) | Conditions, filters, shards and the outbox under faults; a refusal that HTTP reported as unknown |
| [204 Shared segments](204-shared-segments.md) | Power losses with 40 quiet logs, upgrades, partition floors, and records lost by `archive retire` |
| [206 Changed tests](206-changed-tests.md) | Snapshots of shards and filters, shared reads of a cluster and its copy, and gaps in test coverage; by reading only |
| [240 Soak and promise check](240-soak-and-promise-check.md) | An hour under faults, limited links with proxies, the upgrade and the mutants; false damage in the archive, and two gaps after a restore |
| [245 Console and quotas](245-console-and-quotas.md) | Quotas on every interface through a kill, the console during outages, and advice for a refused snapshot |
| [247 Changed tests](247-changed-tests.md) | The campaign, fault runs and upgrade on the merged code; a sharded consumer that could not join a partition, and two dropped tests |
| [256 Growth and halts](256-growth-and-halts.md) | What clients can make grow, its bounds, and every path to a halt |
| [280 Changed tests](280-changed-tests.md) | Fault runs that missed a survived exception, a script that accepted any error, and changed expectations; by reading only |
| [298 Checks without evidence](298-recorder-and-proxy-tests.md) | The recorder's change, and the tests of a proxy's memory |
| [299 A hundred seeds on limited links](299-seeds-of-the-link-tests.md) | No wrong answer, and one state that did not end |
| [303 Changed tests](303-changed-tests.md) | An overload test with a chosen capacity, a restore test on one node, the kafkajs driver, and promises with new conditions |
| [326 Capacities of the overload test](326-capacities-of-the-overload-test.md) | Why `FairOverloadTest` failed at other capacities |
| [330 Soak and mutants](330-soak-and-mutants.md) | A soak that failed by its own workload, and a masked mutant |
| [331 Changed tests](331-changed-tests.md) | Five weaker tests, and promises with new conditions |
| [480 The block cache under faults](480-block-cache-test.md) | Three faults of proxies, and no wrong byte |
| [481 Lost ranges under restores](481-lost-ranges-test.md) | Five restores that reused offsets |
| [482 The append path under overload](482-append-path-test.md) | Unfair queues, and no loss |
| [483 Changed tests](483-changed-tests.md) | Eleven weaker tests, mostly about time |
