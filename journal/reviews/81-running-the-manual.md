# Running the manual

The examples of the README and of the pages on the command line, HTTP, Kafka, security, clients, clusters and operations ran against
local clusters, with other ports and paths. A Python script that follows docs/reference/protocol.md opened a session, appended, retried and
subscribed. systemd, Docker and `ssh` did not run.

## An acknowledgement without a record

The HTTP page warned: send one request of a session at a time. A request with `first_number=150` that arrived after one with 200 got
status 200 and `"duplicate": true`, and its record was never stored. A producer with a connection pool does that by accident.

| Option | Verdict |
| --- | --- |
| Keep the warning | A loss under default settings |
| Refuse a gap only once the session has a number | The first two requests can still overtake each other |
| Answer 503, which `curl --retry` repeats | A producer that starts at 1 would retry for minutes before it saw the cause |
| Numbers are consecutive from 0, and a gap is 409 `NUMBER_GAP`; `allow_gaps` for row ids | Chosen |

A Java session needs no such rule, because it orders its own records and refuses a number that does not increase. A pooled session
may lack numbers that another node has stored, so an apparent gap reopens it, as an apparent duplicate does ([73](../decisions/73-http-listener.md)).

## Other findings

| Finding | Fix |
| --- | --- |
| `cluster status` did not print the HTTP address that the manual promised | A column |
| The configuration of a joining node was refused, because it had no TLS settings | Added |
| Five pages started clusters in different directories on the same ports | One directory, and other ports for the secure one |
| Nothing said how to obtain the client artifact | Added |
| The rates of `append` and `read` stood on two pages, from different runs | Only those of the performance page remain |

26 generated variants of a configuration file and 51 of a workload file gave the same result or a message that names the cause.

## Caveats that remain

- A Kafka client cannot tell a log from a deleted one of the same name. That needs topic ids, which the served versions of Metadata
  and Fetch lack.
- A Kafka reader that uses `assign` commits without an epoch, so it can undo a rewind. Narrowed in [82](../decisions/82-class-archive-and-caveats.md).
- `read --commit | head` checkpoints what the pipe accepted, which is more than `head` printed. Fixed in [82](../decisions/82-class-archive-and-caveats.md).
- `log delete` removes the log's decision records, that of the deletion included.
