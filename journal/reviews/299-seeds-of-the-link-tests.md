# 299: A hundred seeds of the tests on limited links

Seeds 1 to 100 at `6fc88293`. Each seed draws other link rates. No run gave a wrong answer or violated an invariant. Where a test had missed a
bound on lag or copies, its failing seeds were run on under the same load until they met it, for up to 25 s.

| Test | Failing seeds | Cause | Afterwards |
| --- | --- | --- | --- |
| `PausedHostRoutingTest` | 17 | The delay counts as congestion, so relays start | Direct again within 1.2 s |
| `RackRelayTest` | 37 | **The test was wrong.** It cut the link from node 2 to 5, and node 5 correctly relayed to 2 | With both directions cut, 100 of 100 pass |
| `StripedReadTest`, one reader | 9 | Not yet current after 2 s | Current after 2.4 to 7.6 s |
| `StripedReadTest`, proxies | 78 | A lag of tens of ms instead of 20 while the stripes settle; twice 1.41 copies instead of 1.4 | Below 20 ms and 1.45 copies within 0.6 s |
| `SharedReadTest`, separate clients | 25 | Eight readers take longer than 5 s to share | Current on one copy after at most 9.4 s |
| `SharedReadTest`, one client | 2 | Seed 62 needs 5.8 s. **Seed 15 never recovers** | [A bug](../bugs/cluster/relayed-followers-stay-behind.md); 3 s with its fix |
| `ProxyRecoveryTest` | 3 | Seeds 42 and 67 need 3.6 and 7.6 s. **Seed 15 never recovers** | 2.4 s with the same fix |
| `LimitedBandwidthTest`, catch-up | 19 cases | A p99 or slowest append above the limit, more copies, or a remaining lag | Current, with a p99 below 25 ms, within 2.75 s |
| The same, stalled disks | 4 | The leader sends 2.4 to 3.3 copies | 1.1 to 1.2 within 0.5 s of the full load |
| The same, a relay and the leader die | 4 | The election takes 0.3 s, and its backlog as long again | A p99 of at most 10 ms |
| The same, a jump of the load | 14 cases | The slowest append takes up to 160 ms while the leader detects the congestion | Not run on |
| The same, the expected rejections | 15 | The bug did not show | Fixed |

The bounds were kept, so these tests still pass only on some seeds. With the fix, `LimitedBandwidthTest` misses the same bounds about as often,
and its two tests of an overload pass on all 100 seeds.

## Listed rows

| Row | Result |
| --- | --- |
| A returning replica copies more slowly than the log is cut | Refuted as a lasting state. A cut moves the replica forward, so it catches up at 1.3 times the append rate, and once a slower link is repaired (`SlowCatchUpTest`) |
| Late proxies after an overload | Six proxies were current 0.8 to 1.8 s after an overload of 1 s, in three seeds |
| Readers beyond their proxy's cache | Open. Six proxies that paused for 2.5 s beyond their caches were current after 7.8 s in one seed, and 5 s behind after 25 s in another. `LinkContentionTest` shows it for one proxy, whose reader catches up once the load ends |
| Snapshot downloads, and a jump of the load without a follower | Open; `LinkContentionTest`. Both delays end with their cause |
