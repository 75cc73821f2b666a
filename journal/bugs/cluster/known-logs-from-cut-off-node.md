# `listKnownLogs` returned the list of a cut-off node while the metadata log had a majority

**Found by** an independent model-run test, once; reproduced in the simulator. The console's list, and `unconfirmed` over HTTP, use the same call.

**Cause.** The client accepted the first answer, and a node that cannot confirm its catalog answers from its own copy.

**Fix.** The client asks for a confirmed list for 2 s, and accepts an unconfirmed one only then.

**Cost.** Without a reachable majority of the metadata log, each list takes 2 s longer. A client whose first four contacts are all cut off still gets their list.

**Test.** `LogLookupTest.listsKnownLogsFromACutOffNodeOnlyWhileNoNodeHasAMajority`.
