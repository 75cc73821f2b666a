# A reader was told that a current replica does not exist

Found by a review of the fault tests: their checker excused every "node N has no replica" in a cluster with spare nodes.

**Cause.** A reader that is pinned to a node gave that final answer from whichever location the client knew. Without a majority of
the metadata log, that location can come from a node that is cut off.

**Fix.** The client first asks for a confirmed location, and reads from the node if that lists it. The checker now excuses the
answer only if the log's placement version changed between the start of the step and a later lookup, and never in the final reads.

**Cost.** One more round trip before that error. Without a metadata majority, a wrong node id ends as a timeout.

**Tests.** `AsyncSubscriptionTest.readsFromAReplicaThatOnlyTheConfirmedLocationLists`, seen to fail, and `KnownReplicasTest`.
