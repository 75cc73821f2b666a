# `archive retire` gave up a log that only an old drill had restored

**Found by** an independent model-run test, on real processes.

**How it showed.** After the restore of one log of a lost site, the command also retired an idle log. That log's restore then
had the drill's history: none of 100 records, and the drill's test record.

**Cause.** Each instance needed only some successor that began at its end offset, of any cluster.

**Fix.** Without `--force`, each cluster that has restored some of the instances must have restored all. A cluster that lacks
the last records of one is known to be a drill, and does not count. Instances that `--instance` names, or that their own
cluster has continued, are exempt.

**Rejected.** Requiring a successor that has not been cut: the manual's own sequence trims before it retires.

**Cost.** A site whose logs were restored into different clusters is retired with `--instance`.

**Limit.** If no log has grown since a drill, and nothing else was restored, the archive cannot tell that drill from the
successor. Nor can it if both have the same cluster id.

**Test.** `ArchiveDrillTest`.
