# 330 A soak, all mutants, and the controls of the external scripts

All ran at `c2ee8606`, on a 32-core machine whose load was between 70 and 190.

## The soak failed once, by its own workload

`run-soak --seed 31` ran 44 rounds in an hour. No round violated a promise of safety. Round 18 violated `RECOVERY`: "an intact majority committed nothing for 20 s".

The nodes elected new leaders within a second of that fault, and two of the round's three logs took appends. The third had been full for 25 s, so it refused the monitor's
sessions. Its floor was held by the newest snapshot of kind `ledger`. The workload's publication at the log's end had failed while three nodes were killed. The workload
had noted that offset as published beforehand, and publishes only at higher ones, which a full log never gets. A publication of the other kind at that offset succeeded.

`RetentionOperator` now notes the offset after a success. No check, limit or seed changed.

No resource exceeded its limit of growth. The direct memory of the two nodes that were never restarted rose by 20 and 24 MB from the first third to the last, and
their resident memory by 68 and 16 MB. The rise of direct memory did not slow down, and is unexplained.

## One mutant survived

Of 167, each run against the scenario that it names, `quota-unknown-to-proxy` survived. Two later fixes of quotas mask its defect: a check before each message, and the
withdrawal of credit from a user in debt. The mutant now removes both too, and is caught. Removing only those two fails nothing, so the scenario still detects the original defect.

## Controls

All 92 external scripts of this release's bugs passed with `CONTROL=1`.
