# The timeline of a failover

**Problem.** At 150,000 appends/s a killed leader delayed an append by 160 to 322 ms, a paused one by 430 to 537, and a transfer by 39 to 61.
The goals are 100, 400 and 25.

A temporary build recorded timestamps in the five nodes and 60 producers, during the first 48 s of `workloads/failover.json`. Each column
is one run on a loaded machine, in ms since the fault, or since the leader stopped appending for the transfer. Client rows are medians.

| Step | Kill, before | Kill, after | Pause, before | Pause, after | Transfer, before | Transfer, after |
| --- | --- | --- | --- | --- | --- | --- |
| Followers see the connection close | 110 | 22 | | | | |
| The pre-vote starts | 117 | 21 | 335 | 306 | 2 | 4 |
| The campaign starts | 136 | 29 | 342 | 311 | 7 | 8 |
| It is won, after two flushes per voter | 141 | 39 | 349 | 315 | 11 | 32 |
| Clients know the leader, and resend | 149 | 47 | 354 | 319 | 24 | 35 |
| Their first acknowledgement | 171 | 59 | 400 | 344 | 45 | 51 |
| The slowest append | 252 | 81 | 518 | 496 | 64 | 76 |

No client waited for a backoff or a new connection. The last step is the backlog: 50 MB after a pause.

## The kernel frees memory before it closes sockets

A small C program with 900 MiB closed its pipe 104 to 115 ms after `SIGKILL`, and 5.4 to 5.9 ms with transparent huge pages. Touching that
memory took 630 and 180 ms.

| Node | Huge pages of 900 MiB | Kill to closed connection, ms |
| --- | --- | --- |
| Before | None | 110 |
| `-XX:+UseTransparentHugePages` and `glibc.malloc.hugetlb=1` | 370 MiB | 71 |
| **Also one `malloc` arena, and 32 MiB thresholds for `mmap` and trimming** | 830 MiB | 22 to 28 |

The second row left direct buffers on small pages. One arena serializes large `malloc` calls, which Netty's pool keeps off the data path.
Not built: a thread with its own descriptor table, whose socket would close first. It needs another connection per peer and native calls.

## Other waits

- The election timeout had up to 150 ms of jitter, which only served to avoid split votes. The order of successors does that now.
- A voter that had not yet seen the connection close refused the successor. It now answers again when it does, so the successor need not wait.
- Entries that a relay delivers after the leader's death no longer restore the contact with it.
- Code that runs for the first time links string concatenations and method handles on the event loop. In one run, three followers generated 25
  classes each over 23 ms, and the pre-vote took as long; a second run traced such classes to the reflective codec. Concatenation is now compiled
  inline, and the warm-up ends with a leader's failure. These two were not measured apart.

## Result

Three alternating runs on a quiet 32-core guest; the slowest append in ms.

| Code | Transfer | Kill | Pause |
| --- | --- | --- | --- |
| **`1a0e1561`** | 57, 69, 74 | 86, 90, 85 | 545, 420, 432 |
| Also closing a waiting batch after 25 ms, doubled for each further one | 65, 77, 55 | 105, 86, 74 | 465, 434, 401 |

The second row was meant to commit every session's oldest records before the bulk of the backlog. It showed no clear gain, and was dropped.

Only the kill meets its goal. After a pause the first acknowledgement comes at about 340 ms, and the backlog takes the rest. The transfer
is no faster than before, and perhaps slower; the old commit was not run beside these. Its votes took 4 ms in one traced run before the vote table and
9 and 15 in two others, and 7 to 36 ms in three after it, all on a loaded machine. The new leader's first round takes 15 to 40 ms.
