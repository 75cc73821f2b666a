# kafkajs with a short request timeout stored a retry twice

**Found by** the author of [the check of its retries](kafkajs-redistributes-retry.md), as its limit.

**How it showed.** With `requestTimeout: 300` and a response delayed by 550 ms, kafkajs 2.2.4 stored a record in two partitions, and later sends failed.

**Cause.** An equal send that was dated less than 1 s after the previous one skipped the check.

**Fix.** That rule is deleted, with the tracking of overlapping requests that it needed. The timeout and the backoff are both settings, so no lower bound holds.

**Cost.** A send without keys that equals the previous one takes one retry, after which kafkajs uses one partition until its next Metadata request. An equal value for another fixed partition always takes two retries.

**Test.** `ChangedRetryTest.refusesARetryAfterAShortRequestTimeout`.
