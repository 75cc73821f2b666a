# Prompt overload errors by default

## Problem

The leader refuses a session's excess after 0.5 s, but the client retried for 27 s ([entry 152](152-fair-overload.md)). An error ends the session, so it
must not reach a program that would have succeeded.

## Options

| Option | Verdict |
| --- | --- |
| A default `overloadTimeout` of 1 or 2 s | Fails any bulk loader whose share is below about 8 MB/s, and every session after an outage of that length |
| Refuse new records, and continue the session | A program that checks only `flush` would leave gaps, against the order that a session promises |
| Fail only while the buffer has never been full | Fails a file of 20 MB on a slow link |
| **Fail if the backlog keeps growing** | Chosen |

The first three were rejected by reasoning. After a refusal, `OverloadDetector` looks at intervals of 1.5 s. One is an excess if the backlog grew while the
buffer was never full, or if the backlog would outlast the timeout at the interval's rate. Two in a row fail the session, by the same path as the timeout:
only batches that the leader does not have are failed, and the others get their answers.

- A bulk loader's backlog is constant or shrinks.
- After a second without acknowledgements, the rule is off until the backlog has ended. The busiest session's backlog grows while the others drain theirs.
- Setting either timeout turns the rule off, since the program has then said how long it waits. `append`, `bench` and the HTTP listener do.

A producer whose full buffer drains within the timeout still gets no error; it is slowed by `append` blocking.
