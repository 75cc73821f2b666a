# A replica kept the floor of a discarded history

**Found by** a model-run review of the code.

**How it showed.** In the simulator, a node that lacked space learned a floor from its leader, and kept running while the others were
restored and trusted. It then deleted the new history's segments below that floor, noticed the gap, and discarded its copy again.

**Cause.** `NodeSpace.Account` kept the floor and the ids of removed snapshots when the replica's files were discarded.

**Fix.** A run that starts without entries gets a new `Removals` object, which late answers to earlier runs do not reach.

**Test.** `DiscardedFloorTest`, for the floor only. It was not reproduced on real processes.
