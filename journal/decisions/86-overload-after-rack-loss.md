# Overload after the loss of a rack

**Problem.** With a third of 1,000 nodes paused under load, half of the logs were writable after 2.4 s, and the last after 23 s.
The surviving machines had used 2.2 of 3 cores before, and were saturated for about 15 s. The return of the rack was worse:
replicas on its nodes reported no leader for more than 100 s, and some appends waited 43 s when another machine was
destroyed in that time.

**The accept backlog.** One returned node began to follow a leader 19 s after that leader's machine had been destroyed, so it
was reading connections that old. Peers and clients replace a silent connection every 1.5 to 2 s, and the kernel of a paused
process completes them all. With slow iterations of the event loop, new connections time out in the backlog behind
abandoned ones, which keeps it full. Lengthening the peers' timeout was rejected, because it would delay the recovery from a
partition.

The first fix raised Netty's limit of 16 accepts per iteration to 512, and the second run below had only that. The unit test
then passed with NIO and failed with epoll, which stopped after the first connection whatever the limit, because it takes an
accept for a short read. With that check turned off, both accept 100 connections in one iteration. In a [later run](../measurements/83-thousand-nodes.md#the-second-series) with
that fix and other changes, the reports of a missing leader ended 13 s after the return.

**Polling for a leader.** A client with a request older than 200 ms asked four replicas for news every 100 ms, and one that had
never seen a leader asked five every 10 to 25 ms. A replica now holds the request for up to a second, and answers as soon
as it knows a later leader.

| One run each, before and after the change to polling | Before | After |
| --- | --- | --- |
| Every log writable after the rack is paused | 23 s | 26 s |
| Length of the pause | 54 s | 30 s |
| Reports of a missing leader, 10 to 20 s after the return | 15,866 | 15,966 |
| The same after 50 to 60 s | 5,225 | 1,123 |
| The same after 80 to 90 s | 1,767 | 130 |

The guess that polling caused the slow failover was wrong: that figure did not move. The return is shorter, but so was the
pause, so the runs prove no gain.

**What remains.** Without load the same failure took 4.7 s: of 3,283 elections, 71% ended within 2 s and 98% within 3 s. The probe
itself commits two entries to each of 10,000 logs at the instant of the fault. Under load the surviving machines have no CPU
for 3,300 elections, for every other log's check of its majority, and for the moving subscriptions. Machines with spare
capacity, or more than three racks, were not measured. Not tried: one pre-vote message per pair of nodes for all their logs,
and letting a leader sleep on when a follower goes down while its majority is up.
