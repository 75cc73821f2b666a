# 231 Wrong diagnoses in the console

Trying the console as an on-call engineer gave these wrong statements. Two came from the server, so the command line and the metrics had them too.

| Statement | Cause | Change |
| --- | --- | --- |
| A rate and consumer ages 14 minutes into a lost majority | The summary and the bar took the last value of other panels' polls, and ignored their errors | A value crosses panels only through `getCurrentValue`. An unconfirmed status makes every detail stale at once |
| A consumer that checkpoints every 30 s was stalled or falling behind in 9 of 13 samples | Its lag grows between checkpoints, and was compared with the present end of the log. 15 s without one was a stall | The trend compares two checkpoints. A stall is 1.5 times the consumer's own interval, at least 15 s, during which a record was waiting. It is now current in 13 of 13 |
| 70 times the true rate after a restart | The rate was bytes applied per second, also in a catch-up | The divisor is at least the time over which those entries were appended |
| The list blamed the serving node for one log without a majority | One timer covered the list and all its logs | Health and retention are separate streams. The node is blamed only if it answers no request |
| The logs of a down node looked healthy | The list asked only for retention | It asks for each log's status |
| Advice to turn off a healthy archive | The archive is the first holder of the floor | No command is shown unless it fails |

## Choices

- The checkpoint interval comes from the three checkpoints that the replicated state already has, so no format changes. Before the first
  checkpoint it is unknown. The stall is then reported after 68 s instead of 15 s, which covers the 60 s of Kafka Connect. The forecast
  assumes no progress from the start, as before.
- A consumer that is current can still reach a threshold before its next checkpoint, so the forecast checks that first.
- Discarding rate samples while entries are older than 2 s was rejected: a follower whose clock is 3 s ahead would always report 0. Using only
  the append times was not enough either. After an outage without appends, a restarted node reported 28 KB/s for 10 s while the log took
  110 KB/s. Samples from before the end of a catch-up therefore expire at once.
- A browser opens six connections to a node. Four detail queries that wait 10 s for a majority would delay the others, so they pause while the
  status is unconfirmed.
- Without a majority of the metadata log, the list was one error message. It now falls back to the serving node's catalog, under a banner.
