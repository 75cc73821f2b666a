# 250: One history per instance of the archive

## Problem

A restored disk, a copy of a cluster and a power loss look alike to the log. The first two must not write to the
instance that the backup names, and the third must not make later restores ambiguous or keep expired objects.

## Decisions

The alternatives were rejected by reasoning, not built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| When a log forks | If its log lacks the newest manifest's last entry, or the generation has changed and no voter runs on a host of that manifest | At every possible restore: each power loss would leave an instance that only an operator could tell from a rehearsal |
| What identifies a host | A random id in the marker, which the manual forbids to copy | Addresses and paths: a copy on an isolated network has the same |
| Manifests of format 3 | They count as written by any host whose marker is from that time, unless its addresses have changed | Forking: an upgrade with a reboot would make every restore ambiguous |
| The order of a fork | Commit, pin, reconcile the floor, upload | Pinning first: a deposed leader also finds an unknown manifest, and would leave a pin |
| Who deletes inherited objects | Nobody, until the source is retired | The fork: the source may run, or hold the only copy of discarded records |
| What a restore omits | An instance whose last manifest a later one of the same hosts names | A source that a successor continues from its end: a drill of an idle log does that too |

## Limits

A copy that includes the markers is taken for its original. It forks once it finds a manifest that it did not write, but
may have deleted objects by then. The model in `model/archive` has no forks; only the simulator's scenarios cover them.
