# Leadership was handed to faulty or drained nodes

**Found by** reading, and by an independent model-run test of the operator's tools. A drain and the balancer chose voters with a hung or full disk, a drain also
slow ones, and a stopping node chose drained ones.

**Cause.** A follower of an idle log looks current whatever its disk does. A node knew only whether it was drained itself.

**Fix.** A drained node and the balancer first probe the target's disk. A drained node uses a faulty or slow voter, and a stopping node a drained one, only if no
other is current.

The new timing made `ControllerTest.drainedLeaderKeepsAppendingWhileItsOnlySuccessorHasAStalledDisk` fail, and showed an older bug: a log could fall asleep
during the pause after a failed transfer, which then never ended. It now stays awake for that pause.

**Cost.** A drain takes one more scan of 250 ms, and up to 1 s more next to a hung disk.

**Open.** The balancer can still give an idle log to a voter whose links became slow while it slept; its followers [take it back](slow-leader-keeps-leading.md)
under load. An election after a crash can choose a drained node, which then hands over.

**Test.** `SuccessorChoiceTest`.
