# Restart states and the layout of tests

## States of RestartGuard

`active`, `revoked`, `proof` and `trust` encoded five states, which are now the sealed `ActivationState`. `removed` and
`ofOtherActivation` are one record, fixed at the start. They and the two entry indexes stay outside the sealed type, because a
revoked run still reads them. Seeds 1 to 1,000 had the fingerprint ea52d653f4fa1804 before and after.

The mutant `witness-of-other-activation-accepted` survived, before the change too. Its scenario now also runs in a later term, where
the check of the vote cannot reject the disk first.

## Tests

`SimulatedFileSystem` and its 81 tests moved to storage. A module of its own would have left the tests outside storage, because Maven
forbids the cycle. Test sources get no Error Prone or NullAway, and `mvn compile` does not build them. So the class is a main source
with a separate jar, `simulated-disk`. It keeps its package, which `ModuleDependencyTest` forbids the product to use.

No command-line test moved: each class in `faulttests.cli` starts `bin/tidemark`, whose jar does not exist in cli's test phase.

## A kill during the activation of a voter that was added again

About one seed in 5,000 was reported to fail `IntactDiskIsNotRolledBack`. Seeds 1 to 4,500 passed here, but a script that kills the node
at each disk operation after its proof failed at three of five. The replica cleared `lost` on its disk, and replaced the marker of
its removal only after that flush. The next run took the marker as evidence against a complete disk. An erased disk had the same order.

A replica that is lost and rolled back now writes its active marker first. That marker matches no disk that is still lost, so the next
run is either lost or active. The model is unchanged. Two options were rejected without being built:

- An unproven marker before the flush forgets the evidence if the disk is restored in that interval.
- Ignoring a marker that is older than the disk's activation is another inference rule, and compares terms of different histories.

A trusted disk keeps the old order, since no marker may carry trust into the next run.
