# A replica kept the snapshots and decision archives of a discarded history

**Found by** an independent model-run test of backup and restore. After a restore of all nodes, a node returned with a disk of the discarded
history. `retention export` showed evictions that never happened, and after the same on each node an acknowledged snapshot was on none.

**Cause.** Blobs were identified by name, and both histories use the same names. A truncation or a checkpoint install replaces only the log.

**Fix.** `BlobVerifier` compares content with the applied state in every run, so the way in which the log changed, or a crash, does not matter.

- A snapshot must have its manifest's SHA-256, which the blob's header now holds. An archive must be on the hash chain that ends in the state.
- A blob that differs is not counted or served. It is never deleted for that, only replaced atomically by a verified copy.
- A fetch that ends with another hash restarts at the next peer.
- Once its rejoin entry is applied, a replica deletes the blobs of earlier runs that the state does not refer to.

**Rejected.** Deleting blobs at a truncation or an install: a replica that is behind may hold a copy that a snapshot's majority includes.

**Costs.** After each start a replica reads all archives, and all snapshots that 0.1.0 wrote, before it rejoins or is ready. An archive that
no replica can read makes older ones unreadable too, unless they were sealed in format 4: the state keeps 64 bits of each of those hashes, which
takes at most 128 KiB per checkpoint. A replica that becomes active without a rejoin entry, or crashes right after it, keeps an
unreferenced blob, without serving it to clients, until the log reaches its name or the replica next rejoins.

**Test.** `DiscardedBlobsTest`.
