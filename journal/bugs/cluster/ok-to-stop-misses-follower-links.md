# `node ok-to-stop` approves the stop of a leader that alone connects its followers

**Open; no fix was built.** An independent model-run test of the operator's tools found it. The link between two racks was cut, and the node of the third led all its logs. The command
approved that node's stop, after which no log had a leader. No record is lost, and release 0.3.0 does the same.

**Cause.** Only a leader reports which followers are silent, so nothing describes the links that remain without it.

**What a fix needs.** Each voter's report of the voters that it reaches. Refusing every leader instead would break scripts that rely on the handover at SIGTERM. After `node drain`, as in the
documented rolling restart, the command refuses correctly.

**Test.** `FollowerLinksTest.expectedToFailReportsShowThatOnlyTheLeaderConnectsTheFollowers`. It checks the reports that the command reads, not the command.
