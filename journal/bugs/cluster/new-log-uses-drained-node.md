# A new log gets a replica on a drained node

**Open. Found by** an independent model-run test of the core. Release 0.3.0 has it too.

**Cause.** Placement treats a drain as a preference, so it uses a drained node if it lacks others. Explicit moves to such a node are now refused.

**Not attempted.** A refusal would stop every `log create` during a rolling restart of five nodes. The manual briefly stated this as an exception; an independent review found that to be a weaker promise.

**Test.** `MoveReportTest.expectedToFailPlacesNoNewLogOnADrainedNode`.
