# A new voter of the metadata log started no replica

**Found by** seed 511 at commit `7ed82514`, in the [test of position tokens](../../reviews/position-tokens.md). It failed `Progress`.

| Time | Event |
| --- | --- |
| 0.908 s | The metadata log starts to move from nodes 1 to 5 to those and nodes 7 and 8 |
| 0.942 s | All nodes but the leader, node 1, lose power before they have stored a catalog with the move |
| 1.006 s | Node 1 appends the joint membership, which reaches nodes 2, 4 and 8 |
| 1.426 s | The disk of node 7 is rolled back to before it had a replica |
| 2.122 s | After further power losses, the disk of node 1 is emptied |

**Cause.** The election needs every voter of the joint membership. Without a leader, a node starts a missing replica of the metadata
log only if its stored catalog or a peer's location lists it. That location came from the peer's stored catalog, which is written 20 ms
plus 2 ms per entry after a change. The membership entry can be durable first. At the end of the trace, all nine nodes advertised
nodes 1 to 5, and node 7 dropped the pre-vote requests. No record was lost.

**Wrong guess.** The joint membership and the second faulty disk seemed necessary, and three scripted forms of the sequence recovered.
The missing condition was that no stored catalog has the move. With the catalog writes stalled, one emptied or rolled-back disk is
enough, also after the final membership.

| Option | Verdict |
| --- | --- |
| Start a replica on a pre-vote request | Rejected by reasoning: it skips the check of the node's address, and an outdated candidate could start a removed replica |
| Delay the joint entry until a majority has stored the catalog | Rejected by reasoning: it needs a new message, and makes a cache part of the protocol |
| Advertise the voters of the replica's membership, if it is newer than the location's | Chosen |

**Why it is safe.** A move is committed before its membership entries are appended, so a timely catalog write would have listed the same
nodes. The replica starts as before: `lost`, with a committed membership, at a matching address, and not over a tombstone. No election
rule changes.

**Side effect.** Of two locations with one version, the longer list wins, so a voter of a discarded history would stay listed.
`MetadataLocator.verifyLocation` now also replaces a location with a host that the current catalog lacks.

**Tests.** All four cases of `MetadataMoveRestartTest` elect no leader without the fix.
`DiscardedMembershipTest.removesVoterOfDiscardedHistoryFromMetadataLocation` fails without the second change. Seeds 1 to 1,500 pass.
Seed 511 passes at `7ed82514` with the fix, but that is no evidence: its faults differ from 1.24 s on.
