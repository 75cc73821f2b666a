# 270: Rights in the archive

## Problem

A manifest holds the rights on its log as of its last upload. A log that stops uploading keeps revoked rights for ever, and no other manifest shows
a revocation that concerns only that log.

## Decision

- Rights carry a version: the cluster's UUID, the position of the last change in the metadata log, and its time, made to rise. Manifest times cannot order
  them, because a node that is cut off uploads old rights late.
- A right is restored if some view has it, and no later view that would show it lacks it. After a disk restore, position and time can disagree.
  Each view then counts as later, so only what both show is restored.
- `@access/` holds the rights of the whole site. Per node and URI, one log stores each version. An object of an instance that is not being restored can
  withhold a right but add none, since a copy of the cluster may have written it. So does a damaged one.
- Such an object is ignored if its writer is retired or has a sibling instance, and a restored instance is of that log or has uploaded since.
  Without that rule, an independent model-run test lost a current token to a rehearsal, and to a history that a disk restore had discarded.
- A cluster gets nothing from its own manifests: grants outlive a log, so it has revoked what it lacks.
- `@restored-access/` records what each cluster has received, so that a later restore undoes no revocation there.
- Manifests of 0.3.0 have no version, and are ordered by their times, those of the cluster's other logs included.

The whole site in each manifest was rejected: it would be written with every upload of every log. Tombstones in the metadata log would
grow without bound, and are lost with the site.

## Cost and limits

- One object per node and change of rights, at most once per `archive-interval`. Each instance that has written one keeps its last.
- A doubtful right is omitted. The command names it, and the operator grants it again.
- A revocation after the last upload to a URI is unknown there. The command prints that time.
- In an archive of 0.3.0, an idle log looks like one that missed a revocation, so [its rights need a confirmation](../bugs/security/old-archive-revives-grant.md).
