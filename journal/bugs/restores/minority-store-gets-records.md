# A directory that only a minority sees became the archive

**Found by** an independent model-run test of the archive, with one mount namespace per node.

**How it showed.** One host with two nodes lacked the mount. Its leader took the empty mount point for the store, its other node uploaded there,
and all five replicas deleted those records. With only the leader unmounted, the log and every later one never archived. A renamed root was created again
by the next upload, so it could not be renamed back. A leader that lost its link to S3 kept leading until the log was full.

**Cause.** The leader alone chose the store's marker, and the choice was final. Nodes passed that id on to new logs. Writes checked the marker only afterwards.

**Fix.** In each leadership, `StoreProbe` asks the voters for the markers that they read, and uploads begin once the leader and a majority agree on one.
A store without a marker gets one from one voter at a time, each with its own random id, so separate directories never agree. Under format 4 a log that has archived
nothing can change its id, and only ids with archived objects bind other logs. A leader that twice fails to read what a majority reads hands over. Writes check the
marker first, and only a marker creates a root directory.

**Gap in the first fix.** The probe only read, so a leader with a read-only mount never handed over; a second independent test found that. After failed uploads the voters now
also write `@stores/write-probe`, and they take turns in creating a marker.

**Rejected.** Letting only the leader create the marker, and handing over until it works, moves the leadership for ever if every node has its own directory.
Waiting for format 4 before any upload would stop new archives in a cluster whose upgrade is held up, so under format 3 the leader still decides alone.

**Cost.** One read of the marker per voter and leadership, and one more per stored object. The controller may balance a leadership back to a node without the store,
which hands it over again after a few seconds. Records that 0.3.0 has already uploaded to such a directory must be copied into the store by hand.

**Tests.** `ArchiveMountTest`, and the mutant `store-counts-without-majority`.
