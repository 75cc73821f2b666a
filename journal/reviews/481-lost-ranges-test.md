# Lost ranges under restores

An independent model-run test read the code of [lost ranges](../decisions/440-lost-ranges.md), `archive retire --successor`
and `cluster restore --allow-missing`. It ran the commit "Mark a refused restore's rollback in the cluster's own history"
as separate processes on one overloaded machine. No reader skipped a record of a log that had its range. In five cases
there was no range, and offsets were used again. No fix was tested.

## Finds

| | Trigger | Effect | Broken promise | Cause |
| --- | --- | --- | --- | --- |
| 1 | A log is deleted after a disk backup, and all nodes are restored on the same hosts | Offsets 10 to 19 had two records. A reader at 20 got 10 of 20 new records, without an error | New records get offsets above the discarded history's | `ReplicaManager.deleteReplica` deletes the markers, so the restore looks like a power loss |
| 2 | An archived log is deleted, and created again without that archive. The site is lost, and `log restore` runs in a new cluster | The same | A deleted log continues at its end only if no later log of its name had records | `StartClaims` consults manifests and the receiving catalog, but not the archive's list of logs, which names the later log |
| 3 | `cluster restore` runs after `log restore` has restored all logs of that archive | It exits with 0, and names no missing log. A new log of that name started at 0 | It names the logs that it cannot restore | `listMissingLogs` takes the cluster ids from the logs that remain to be restored |
| 4 | A log is created after a disk backup, and again after its restore | Offsets 0 to 9 had two records | A name never reuses an offset; no listed exception applies | The restored catalog lacks the name, and reserves nothing for it |
| 5 | `--allow-missing` omits a log, and the successor is itself restored before the log is created | The log started at 0, and the second restore did not name it | A new log of a missing name starts above the lost offsets | The archive's list has the logs, but not the ends that the catalog keeps for names |

| | Runs that showed it | Control, which passed in one run |
| --- | --- | --- |
| 1 | 2 of 2, and once with the log created again | No deletion |
| 2 | 2 of 2 | The later log has the archive |
| 3 | 2 of 2 | No `log restore` |
| 4 | 2 of 2 | The log is created before the backup |
| 5 | 3 of 3 | The first successor creates the log |

A deleted log without an archive also started at 0 after `cluster restore`, in two runs. That has the cause of find 5, and
the guarantees can be read to exempt it.

## Fault run

Three nodes served two HTTP producers, an HTTP reader with a bare offset, and librdkafka for about three minutes. All
disks were restored nine times from three backups, chosen at random. Single nodes were killed 7 times, paused 5 times, and
lost the traffic of their native port 9 times.

The checker compared 14,960 offsets across all acknowledgements and 17,210 deliveries. No offset had two values, and every
acknowledged record of the surviving history was stored. No reader skipped a record of that history, or entered it from
a discarded one. The HTTP reader was refused nine times. librdkafka received 2,460 records, and then neither records nor
an error, probably because the faults ended each connection within its grace period of 15 s. This run therefore says little
about Kafka.

## Other checks without a find

| Scenario | Result |
| --- | --- |
| Two disk restores under a running proxy, of an archived and a plain log | 128 reads from both ends of the ranges were exact: proxy, HTTP, key filter, time, librdkafka. 64 HTTP reads and 6 fetches inside them were refused |
| Key conditions, registration and trim at those ranges | A changed key failed its condition, and each offset inside a range was refused |
| Five restores that alternate between older and newer backups | Each continued above all earlier ones |
| One old and two empty disks, `log trust-disks`, two partitions | Four surviving readers (proxy, local, sharded) ended with `HISTORY_DIVERGED`. A new proxy reader and a Kafka group got all 40,000 records |
| A disk restore after three, and after all five, voters had moved | A range in both |
| A backup of release 0.4.0 | kafka-clients and kafkajs crossed the range, and kafka-clients got error 44 inside it. The client of 0.4.0 stopped at it, with a misleading `NO_QUORUM` |
| A drill, two successive cluster restores, and retirement | A stale drill and the cluster itself were refused as successors. Reads, `archive read`, a trim, `verify` and `--to` inside a range were right afterwards |
| Two concurrent restores from MinIO, with two partitions | Different starts. A sharded consumer got 20,000 records with each key in order, and a proxy reader got all |

## Not tested

TLS and rights, wrong clocks, power losses, read replicas, Kafka fetches from a proxy, Kafka Streams, and projections.
