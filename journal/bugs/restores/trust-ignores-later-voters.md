# `log trust-disks` dropped records that later voters held

**Found by** an independent model-run test of the operator's tools.

**How it showed.** Two voters of a log were replaced after a backup, and the other three were then restored from it. `log status` suggested `log trust-disks`. The three
elected a leader at offset 100, although the two new voters answered with 200 records. Offset 100 was acknowledged again, and `log status` still showed 200.
Three emptied founders of a cluster that had grown to five did the same with the metadata log in 3 of 9 attempts, since they start with the founding membership. That
erased the catalog.

**Cause.** A trusted replica asked only the voters of the membership on its own disk. The status took the highest offsets of all replicas, whatever their history.

**Fix.** `VoterSurvey` asks every node, because the catalog may be as old as the disk. A report counts if its node is a voter by a later membership. A replica refuses trust if
the most complete copy belongs to a membership without it, and names that copy. A confirmed status uses only reports of the leader's term.

**Failed attempt.** The first version compared the memberships in the reports. Those are the committed ones, and a restarted replica knows none beyond its last checkpoint,
so founders refused trust after a plain restore. Reports now also carry the last membership in the log.

**Cost.** One request per node of the cluster for each trusted replica, and 2 s if an unrelated node is paused.

**Test.** `LaterVotersTest`.
