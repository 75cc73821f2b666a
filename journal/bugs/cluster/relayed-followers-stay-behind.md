# After a short overload, a relayed log stayed below its former rate

Found by model-run [simulations of 100 seeds](../../reviews/299-seeds-of-the-link-tests.md). It had been listed as a loss of throughput during an overload only.

**How it showed.** Links carried 6 to 13 MB/s, and the load fell from 45 to 15 MB/s after 400 ms. In 3 of 16 seeds the backlog was still there 13 s later,
and in two it grew by 2 to 3 MB/s. On one seed the step from no load to 15 MB/s was enough: two followers fell behind for good, and so did the readers.

| Cause | Fix | Test |
| --- | --- | --- |
| The empty append that tests for a loss named the last entry sent, and overtook those that were relayed. The follower rejected it, and its stream restarted | It names the last entry that was sent directly, as [tried before](../../decisions/216-relays-under-faults-and-overload.md#what-failed) | `LimitedBandwidthTest.restartsNoStreamAtTheStartOfAnOverload`, `clearsTheBacklogOfAnOverloadUnderTheFormerLoad` |
| A restarted stream had the small window of a catch-up, and could not reach the 6 MiB of runs that were queued for the others. It took its own copy from the leader | A follower that has every committed entry gets the ordinary window | `RoutePlannerTest.sendsAllQueuedRunsToARestartedStreamThatHasEveryCommittedEntry` |

The backlog now ends within 6 s in 24 of 24 seeds.

**Cost.** The first fix had been withdrawn because of `FairOverloadTest`. Its case of equal shares passed on only 1 of 6 seeds without the fix too. A session's window now ends at 4 MiB from
2 batches on, instead of 8, and the case passes on 4 of 8. A session with batches above 512 KiB has fewer bytes in flight.

Four other cases of that test relied on the fault to keep the log near 6 MB/s. They now limit the leader's links; their assertions are unchanged.

## Still open

- Refusals limit a window in batches, so smaller batches can get a smaller share (`FairOverloadTest.expectedToFailGivesAnEqualShareToASessionWithFarSmallerBatches`).
  Limiting the reduced window in bytes changed nothing.
- If the leader's connections are also reset during the overload, the backlog outlasted 6 s in 3 of 24 seeds. Another node then led, at 13 to 18 MB/s; all three backlogs had ended 11 s
  after the overload, but in two a follower still lagged. Sending `ForwardEntries` on the control connection helped one seed and harmed another.
