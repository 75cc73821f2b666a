# The append path in turn with release 0.2.0, the baseline and BookKeeper

Three rounds on one otherwise idle 32-core guest, in a changing order. Times are in ms, and every run of Tidemark verified. **The runs are short,** so the compilers were still
working: 5 s were measured after 11 (BookKeeper: 7), 4 s with TLS, Kafka clients and in `cost`, and 3 s after 7 in `light`. BookKeeper has no readers, broker or deletion, and its own stall schedule.

| Workload | Figure | `e23d38fe` | Release 0.2.0 | `3a1824b` | BookKeeper 4.18 |
| --- | --- | --- | --- | --- | --- |
| `stall` | p50 | 2.2, 2.5, 2.6 | 2.3, 2.4, 2.7 | 4.7, 4.6, 4.9 | 2.3, 2.8, 2.5 |
| | p99 | 7.1, 7.0, 6.9 | 7.2, 6.3, 8.7 | 17.6, 22.2, 28.9 | 10.6, 22.5, 12.4 |
| | p99.9 | 10.6, 9.5, 9.8 | 10.9, 8.3, 11.8 | 26, 31, 37 | 18, 30, 27 |
| `peak` | p50 | 10.0†, 2.3, 2.1 | 2.6, 2.6, 2.6 | 17.4†, 3.6, 4.1 | 2.6, 2.2, 2.4 |
| | p99 | 27†, 6.7, 5.6 | 8.3, 8.0, 7.6 | 44†, 20, 29 | 9.1, 7.6, 8.4 |
| | Delivery p99 | 350†, 10.0, 7.7 | 10.7, 10.9, 10.4 | 50†, 22, 32 | No readers |
| | CPU seconds per million | 53†, 43, 41 | 44, 43, 43 | 39†, 49, 47 | 45, 30, 30 |
| `light` | p50 | 2.4, 2.5, 3.4 | 2.6, 3.3, 2.5 | 2.2, 2.3, 2.9 | 1.6, 1.4, 1.5 |
| | Server cores | 1.9, 1.8, 2.2 | 2.0, 2.0, 2.0 | 1.3, 1.3, 1.9 | 1.3, 1.2, 1.4 |
| `cost`, once | CPU seconds per million | 37 | Not run | Not run | As `peak` |
| `peak` with TLS, once | p50; p99; delivery p99; CPU | 5.1; 10.3; **80**; **70** | 4.8; 10.0; 13; 48 | | |
| `cost` from Kafka clients, once | p50; p99; delivery p99; CPU | 3.3; 7.8; 9.2; 36 | 3.6; 8.2; 9.7; 35 | | |

† The host withheld about 100 CPU seconds during the run; in all others, at most 5.

- `peak` is faster than in 0.2.0 in both quiet rounds. In `stall` and `light` the two do not differ beyond the noise. No target of these four rows is met.
- `light` measures the compilers here. In seconds 20 to 45 of another run it had a p50 of 1.3 on 0.75 cores ([221](../decisions/221-append-path-by-random-switches.md)).
- **With TLS there is no gain, and the one run took 44% more CPU time and delivered six times later than 0.2.0.** [179](179-append-path-in-turn.md) had also measured 80 CPU seconds with TLS. The cause is not
  isolated. Relays, which encrypt on more loops, and the limit on readers are the suspects; the late delivery on the busy host also points to the latter.
- The p99 of 1.3 s did not recur in any run on a quiet guest. Four of 18 longer runs of `stall` in 221 had a p99.9 of 94 to 172, two of them with a p99 of 19 and 34; we did not check whether three disks had stalled together.
