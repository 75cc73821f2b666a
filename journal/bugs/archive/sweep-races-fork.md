# A sweep deleted objects that a fork had just found intact

**Found by** a model-run reading of the code, and reproduced in the simulator.

**How it showed.** A copy of a cluster started while its original deleted the objects below a cut. The copy kept its floor,
and later got `CORRUPT_DATA`.

**Cause.** The sweep had listed the pins before the fork stored its own, and the fork read the objects before the sweep
reached them.

**Fix.** If other hosts wrote the source, the fork takes everything below the source's floor for deleted. On the same hosts
no sweep can run, so it still looks.

The first version took a source without a readable manifest for retired, and then counted every other floor. An
independent model-run test made a running log adopt the floor of a drill that way. Only an instance that can sweep counts.

**Cost.** A backup that is restored on other hosts gives up cut records that no sweep had deleted yet.

**Test.** `MissingRecordsTest.forkReliesOnNoObjectThatARunningSweepIsAboutToDelete` and
`forkOfADamagedOrRetiredInstanceIgnoresTheFloorOfAnUnrelatedOne`.
