# 294: Rights after a disk restore

## Problem

A disk restore of the metadata log loses the revocations since its copy. The manual only told the operator to repeat
them, while the revoked users already had access again.

## Decision

All grants and tokens are suspended until one of the `admin-users` runs `access confirm`. A node finds the restore in
two ways, before it enforces what it has read:

- It asks the metadata log for its last recorded restore. That is the record which suspends Kafka reads in other logs.
- Its own copy of the rights is ahead of the log, and lacks a right that the log has. This also finds a restore of the
  metadata nodes on new hosts, which looks like a power loss.

This also works [before format 4](../bugs/restores/gaps-after-restores.md).

The node then denies by itself and commits `SuspendRights`, which applies once per restore. It overwrites its stored
copy only after that. Suspended rights are not archived.

| Rejected without being built | Why |
| --- | --- |
| Only the controller commits the suspension | Nodes can read the restored log before that record |
| Keep the revocations in the markers | A new or replaced host has none, so the cluster would still need a record |

## Cost and limits

Under TLS, each start of a node makes one more query. After a restore, every client but the `admin-users` is denied
until the confirmation, even if nothing was revoked.

A node whose witness or marker shows a rollback deletes its stored rights, and serves only `admin-users` until it has read
the metadata log. Damage that shortens a replica has that effect too. So does a [copied data directory](../bugs/restores/new-hosts-revive-rights.md).

## Tests

`RestoredRightsTest`, and `StaleRightsTest.suspendsRightsIfTheLogHasLostARevocationThatTheNodeHadRead`.
