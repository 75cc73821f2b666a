# 69 The cost of TLS

## Problem

The target is an append p99 within 1.5 times that of plaintext on `workloads/peak.json`. There the nodes encrypt about
2.5 GB/s: four copies for followers and twelve for readers.

## First version

Netty's `SslHandler` on BoringSSL. Five nodes and the load generator on one quiet machine with 32 cores (AMD EPYC),
three alternating runs of each mode, medians and ranges:

| | Plaintext | TLS | Ratio |
| --- | --- | --- | --- |
| Append p50 | 2.40 ms | 3.77 ms | 1.57 |
| Append p99 | 7.58 ms (7.36 to 8.01) | 12.05 ms (12.03 to 13.74) | 1.59 |
| Append to read p99 | 10.0 ms | 111 ms | 11 |
| CPU of the nodes | 5.25 cores | 6.43 cores | 1.22 |
| CPU of the load generator | 4.73 cores | 5.41 cores | 1.14 |

That misses the target. The total CPU is modest, so the time is queueing on single threads.

## Changes

A profile by thread showed that the leader's event loop, the busiest thread, spent 25% of its samples encrypting each
entry once per follower.

| Option | Result |
| --- | --- |
| Open every peer connection on another loop | Not built: a thread handoff for every heartbeat and acknowledgement, also on idle clusters |
| Move a peer connection to another loop once it carries 16 MiB between two receipts | Chosen. Encryption fell to 2% of the samples of the leader's loop |
| A record layer of our own, which encrypts into the send buffer | Not built. BoringSSL's copies were 1,300 of 7,700 TLS samples, too little to justify own cryptographic code |

The load generator decrypted and verified 1.8 GB/s for twelve readers on two loops, which probably explains the readers'
p99. With TLS it now uses three; each of them was still about as busy as the leader's loop.

With both changes and the tuning of [25](../decisions/25-append-path.md), two runs on two guests had an append p99 of 9.8 and 11.1 ms, and an
append to read p99 of 13.1 and 15.1 ms. The quietest plaintext run, on the first guest, had 7.3 ms: ratios of 1.35 and 1.52. The
p50 rose, to 4.5 and 4.8 ms against 2.6, and we did not find out why. Neither change was measured alone.
