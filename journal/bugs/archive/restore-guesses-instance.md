# A restore selected a drill or a discarded history

**Found by** an independent model-run test of the archive, on real processes.

**How it showed.** The command exited with 0, and the log lacked records or had others at acknowledged offsets.

**Cause.** The selection inferred succession from partition 0, end offsets and entry indexes.

**Fix.** `InstanceSelector` omits only an instance that a manifest of the same hosts names as replaced, or that was
closed before the same site ran a later log of its name. Otherwise it lists them. The first version trusted the cluster
id, which a copy shares, and let a site omit logs on other voters; a test of the fix found both.

**Cost.** After a drill, or a restore whose source is not retired, a command needs `--instance`. So do two instances of
one log that release 0.3.0 wrote.

**Test.** `ArchiveHistoryTest`, and `ArchiveIT.restoredSiteReusesNoOffsetOfADeletedLogAndAsksWhetherADrillIsMeant`.
