# `archive retire` gave up a log that only an old drill had restored

**Found by** an independent model-run test, on real processes.

**How it showed.** After the restore of one log of a lost site, the command also retired an idle log. That log's restore then
had the drill's history: none of 100 records, and the drill's test record.

**Cause.** Each instance needed only some successor that began at its end offset, of any cluster.

**Fix.** Without `--force`, each cluster that has restored some of the instances must have restored all. A cluster that lacks
the last records of one is known to be a drill, and does not count. Instances that `--instance` names, or that their own
cluster has continued, are exempt.

**Failed attempt.** The first fix told clusters apart by their ids. The same test lost the log again with a replacement that
had the id of the lost cluster, or of the drill. Clusters are now told apart by the UUID in their manifests. A fork
continues its source only on a common host, since a rehearsed disk backup has its original's UUID.

**Rejected.** Telling successors apart by site: a large cluster has several. Requiring a successor that has not been cut:
the manual's own sequence trims before it retires.

**Cost.** A site whose logs were restored into different clusters is retired with `--instance`. So is one whose replacement
restored some logs before its upgrade from 0.3.0 and has not uploaded to all since.

**Limit.** If no log that a drill restored has grown, and no other cluster has restored any, the archive cannot tell that drill
from the successor. Nor can it if both have the same cluster id and run release 0.3.0, whose manifests have no UUID.

**Test.** `ArchiveDrillTest`.

**A further open case,** from an independent model-run test of that fix: the successor has restored its logs only with `--to`. `requireCommonSuccessor` then takes it for a drill, which leaves the real drill as the only candidate. No test shows this case.

**Final fix.** The operator [names the successor](../../decisions/441-named-successor-and-missing-logs.md), which closes both cases.
