# 233: Quotas per user

## Problem

One user could take all of a node's bandwidth and connections, and no metric said who did. A limit has to hold for four interfaces and for
proxies, without delaying checkpoints and without looking like a failed node.

## Where it applies

Kafka and HTTP already turn their requests into native messages under the caller's identity. One listener in front of the check of rights
(`QuotaListener`) therefore covers them all. Only a proxy's HTTP reads use the proxy's identity, so that route waits for the same bucket itself.

The options below were compared by reading the code, and only the chosen ones were built.

| Appends | Result |
| --- | --- |
| Stop reading the socket, as Kafka does | Pings and checkpoints share it. After 750 ms of silence the client suspects the node |
| Refuse with `OVERLOADED` | Each batch is sent many times, a session fails after 4 s, and `acks=0` loses records |
| Hold the batches before the log | Chosen. They have their own memory, of which a user may hold as much as stays free. In the shared request memory, a throttled user would block the others |

| Reads | Result |
| --- | --- |
| Hold the outgoing frames | Up to 16 MiB of shared read memory per connection, and the stall check closes the connection |
| Charge credit when the reader gives it | Idle subscriptions would pay for a window of 8 MiB each |
| Pass the credit on in slices, and charge what is sent | Chosen. A waiting reader holds no memory, and `Subscription` is unchanged |

## The bucket

A transfer waits for the bytes that were charged before it, not for its own. A record above the quota therefore passes, which a bucket that
needs the tokens first would never allow. The ticket is the running total of charges. That gives first come, first served across threads without
a queue, and a wait follows a new rate. Kafka's `throttle_time_ms` is the remaining debt, not the past delay, since clients pause for it.

## Clients

A throttled session fails at `appendTimeout`, and a throttled reader takes its source for stalled after 12 s. The node therefore sends notices.
A new message type would break old clients, so a notice is a `Failure` under the negated request id, which they ignore. The mutant
`quota-without-notices` shows the failover. Exhausted credit also marks records as congested, which would start stripes on four more replicas;
the mark is cleared under a quota.

## Wrong guess

I expected a proxy to follow 10 KB/s as smoothly as a node. It sent 107 KB at once, and then 1 MB, because it keeps an upstream message of up to 1 MiB as one
chunk, and any credit gets a whole chunk. The average holds, so this is left.

## Measured

Three nodes and a proxy with TLS, on a loaded machine. Each user moved 20.2 MB under a quota of 500 kB/s, which should take 39.4 s.
Times include the start of the client.

| Interface | Append | Read |
| --- | --- | --- |
| Command line | 46.3 s, of which 38.6 s throttled | 43.8 s; 45.1 s through the proxy |
| HTTP | 34.6 s for 2 MB at 50 kB/s, whose last batch does not wait for itself | 40.1 s; 39.9 s through the proxy |
| kcat | 39.5 s | 40.7 s |
| Command line without a quota, at the same time | 9.1 s | 8.4 s |

A user without a quota pays 21 to 25 ns of CPU per batch in `QuotaListener` (a loop of 20 million calls, four runs). Without TLS the listener is absent.
