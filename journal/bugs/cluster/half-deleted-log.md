# An interrupted deletion stayed half done, and left no decision

Found by independent model-run tests of the operator's tools. The log stayed listed but unusable, and after a change of
controller no log could be created on its nodes. A finished deletion left no decision that a command could read.

**Cause.** Only the node that was asked took the second step. The simulator hid this by repeating the request. The decision
was deleted with the log.

**Fix.** Leaders report a deleted log, and `DeletionFinisher` takes the second step. That step first copies the decision to
the metadata log, under a token that is derived from its hash. The simulator no longer repeats the request.

The first version trusted the report. `HostileRequestTest` forged one and lost a log, so the controller now asks the log.

**Test.** `LateCommandTest.controllerFinishesInterruptedDeletionAndRecordsItsDecision`.
