# `many-logs` ended `incomplete`, with about 70,000 unread records

Found by model-run benchmarks. No record was lost: the fault was the load generator's.

**Cause.** Its readers cover at most 120 of 500 logs, and the final read covers the rest. But it published snapshots for all logs,
so a busy one without a reader was cut before that read. Three logs with one reader showed it: 5,474 of 9,001 records were unread.

**Fix.** For a log that no unfiltered reader covers, the publisher reads and verifies the records before each snapshot.

**Cost.** Those logs are read once during the load, so the figures of `many-logs` are not comparable with earlier ones.

**Test.** `BenchAndDemoIT.benchVerifiesLogsThatAreCutWithoutAReader`.
