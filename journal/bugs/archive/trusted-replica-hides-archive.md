# A restore omitted archived records after `log trust-disks` on a lagging replica

**Found by** an independent model-run test of the operator's tools, on real processes.

**How it showed.** One voter missed records 100 to 199, and the other four lost their disks. After `log trust-disks` and
`log delete`, `log restore` ended at offset 100 with status 0, although the archive had 200 records.

**Cause.** The trusted replica forked with a pin, like a restored backup, so its manifest replaced the complete instance.
The [earlier fix](empty-fork-hides-records.md) covered only forks that inherit nothing.

**Fix.** The state keeps the index of the last trust. An instance that begins before that entry is archived says so in its
manifests. The selection then asks for `--instance` if a replaced instance has further records.

**Cost.** One field each in the state and the manifest, in format 4. The question also follows a restore of disk backups
that needed `log trust-disks`, until the discarded instance is retired.

**Limit.** A trust that was committed before the log had format 4 is not recorded.

**Test.** `LostDisksArchiveTest.restoreDoesNotSelectTheForkOfATrustedLaggingReplica`.
