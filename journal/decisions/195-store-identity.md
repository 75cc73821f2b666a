# 195: The identity of an archive's store, and what a restore brings back

## Problem

[Review 156](../reviews/156-archive.md) left two faults. The leader recognized its store by the last committed root, which it read before
it wrote the index and the manifest. A store that was replaced after that read, or before the first commit, received objects that the log
then relied on. And nothing in the archive said that a log had been deleted, so `cluster restore` brought it back.

## Store identity

| Option | Result |
| --- | --- |
| One more check of the root before the commit | Leaves the first commit, snapshots and the listing of restore pins unprotected. An empty listing from the wrong store would have let a sweep delete pinned objects. Not built |
| One listing that shows the old root and the new objects | Atomic, but a directory is listed in linear time. Not built |
| A marker object, recorded in the log before the first upload, and checked by a decorator of the store | Chosen. One mechanism covers entries, index nodes, manifests, snapshots and listings, on every node |

The order of a write is put, read the marker, read the object back. With the two reads swapped or parallel, a store that returns between
them passes. In this order a wrong result needs the other store, the right one, and the other again within three requests. A first version
also read the marker before the put, which adds no safety; only retries do that now, so that they leave no objects in the wrong store.

The cost is two round trips per object and per manifest. With segments of 16 KiB and a simulated latency of 0 to 5 ms, the unarchived part
of a burst of 1.8 MB grew from under 0.5 MB to 0.7 to 1.0 MB. The test that had that limit directly after the burst now waits for the
archive, and allows half as much.

A new log takes the id that another log on its leader's node has for the same URI. Nothing can tell the very first log that an empty mount
point is the wrong store, short of a command that formats a store, which every user would have to run.

## Deletion

A marker written beside the deletion would have lost the records of the last interval, against the rule that nothing is deleted before it is
archived. So the deleted log goes on uploading, its last manifest has a flag, and the removal waits for that commit. A first attempt let
`archive-uri=` end the wait by moving the floor to the local floor. `FloorIsSafe` rejected that at once, since no snapshot covered it; the
command now only closes the archive.

## The rest of a restore

| Item | Chosen | Rejected |
| --- | --- | --- |
| A session's last archived number | Two samples of its newest run, in memory, taken when the archived offset moves | The stored runs alone, which are merged into 14 ranges over the whole history. Replicated samples, since a lower answer after a restart is safe |
| Tokens | Hashes in each manifest, for the users with a grant on that log. A restore takes those on which all manifests agree | The union, which brings back a token that was revoked after some log's last upload |
| The source's expired objects | Deleted by the only successor, after `archive retire` | Deleting without an operator's statement: a drill cannot tell a lost cluster from an idle one |

Removing a drill's restore point, as the manual advised, made every later selection of that log's instance fail. A missing point now only
means that the instance continues no other.
