# 141: The archive

## Problem

Disks hold seven hours of the main job. After the first cut, a new projection cannot be built, and the only backup needed a stopped
cluster.

## Decisions

The alternatives were rejected by reasoning, not built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What is uploaded | Entry frames, which are equal on all replicas, and each segment's state checkpoint | Segment files are salted per replica. Records alone lose sessions and consumers |
| Who uploads | Followers in turn; the leader reads the end of each object back | The leader's link is the scarcest. Without the read, a directory that the nodes do not share would pass for an archive |
| The index | An append-only tree whose roots, at most 105, are in the replicated state | A list grows with 250 million objects. A root object that is replaced can vanish during a read |
| Manifest and commit | The manifest first | In the other order, a crash leaves a committed watermark that no restore can reach |
| Deleting failed attempts | Objects that end at or below the committed index and that the tree lacks. No later commit can name them | Deleting after a failed proposal: its outcome is unknown. `model/archive` shows the loss |
| Restore | The command replays one segment and stores the state. Founders start from it, at its index | Starting at index 0 repeats the ids of sessions and snapshots. Copying records takes time that grows with the log |
| A surviving original | The restore's state object is also a pin, which the original lists before each sweep | Fencing the original would let a drill stop production |

## What went wrong

- An offset cannot protect a segment without records, so deletions also stop at the archived *index*.
- `GapService` asked its peers for the floor, took the archived records for missing files, and discarded an intact replica. 6 of 200 seeds
  found it. It now asks for the local floor.
- A first segment without records expires at once, and a lookup by time descended into it. The test with MinIO found that.

Each has a mutant.

## Measurements

One run on a loaded machine: 32 cores at a load average of 150, five nodes with 1 GiB each, and a directory on the same disk.

| Step | Result |
| --- | --- |
| `tidemark append` of 2,000,000 records of 1,000 bytes | 19.9 s, with no refusal; the lag just afterwards was 7 MiB and 0.4 s |
| `tidemark read` of 1,000,000 archived records | 3.6 s |
| The same for 500,000 local records | 1.4 s |
| `cluster restore` of the 1.9 GiB into five new nodes, until writable | 1.1 s |
| `archive verify` of two instances | 9.3 s |

The effect on the append p99 at the peak rate, the additional memory, and the share of a store's bandwidth that one reader gets are not measured.
