# kafkajs with a short request timeout stored a retry twice

**Found by** the author of [the check of its retries](kafkajs-redistributes-retry.md), as its limit.

**How it showed.** With `requestTimeout: 300` and a response delayed by 550 ms, kafkajs 2.2.4 stored a record in two partitions, and later sends failed.

**Cause.** An equal send that was dated less than 1 s after the previous one skipped the check.

**Fix.** The bound is 200 ms, below the shortest default backoff, so it holds for any timeout.

**Failed attempt.** Deleting the rule, which is exact. A healthy producer that sent one value to each partition in turn then took 2 s per send instead of 8 ms, and values drawn from two all went to one partition.

**Open** if `requestTimeout` and `initialRetryTime` together are below about 0.2 s.

**Cost.** Equal sends between 0.2 and 1 s apart now take a retry too.

**Test.** `ChangedRetryTest.refusesARetryAfterAShortRequestTimeout`.
