# After `cluster restore`, a name reused the offsets of a deleted log

**Found by** an independent model-run test of the operator's tools, on real processes.

**How it showed.** A log ended at 100, and was deleted and restored with `--to 10`. After the site was restored and the log
deleted again, a new log of that name started at 10.

**Cause.** `cluster restore` reserved offsets only for the names that it skipped.

**Fix.** Before it restores a log, it reserves the highest end of the deleted instances of that name, if that is higher.
A cluster below format 4 cannot reserve offsets, and restores the log as before.

**Test.** `fault-tests/regressions/cluster-restore-forgets-predecessor-end.py`.
