# 256. What clients can make grow, and what halts a node

A model read every collection that a field of `core`, `server`, `kafka` or `http` holds, by its declaration, and followed those whose keys
a client chooses. [The limits](../../docs/reference/limits.md) give the bounds.

## Growth

| What | Bound per log or connection | Bound per process |
| --- | --- | --- |
| Sessions, refusals, Kafka producers, answers, consumers, manifests | Counts | The [state budget](../decisions/255-state-budget.md) |
| Copies of the state | None | 1/12 of the heap, and two per replica |
| Key tables; hashes of waiting batches | 64 MiB; the queue | 1/8 of the heap; the quota of incoming batches |
| Replicas and their descriptors | 4,096 partitions | `ReplicaLimit` |
| Subscriptions, forwarded ones included | 16,384 | 1/5 of the heap |
| Beginnings of frames without a reservation | About 64 KiB while frames wait | 1/2 of direct memory |
| Waiting Kafka frames | 128 KiB and one read | The quota of incoming batches |
| Decompression | 17 MiB per batch | `LargeBatchPermits`; validation takes one batch per event loop |
| A client's routes | | 8,192 and those in use |

These still have no bound per process:

- The catalog keeps the end offset of every deleted log's name, and a node one entry per replica that it has deleted since its start.
- The client objects of the pooled HTTP sessions and tokens count toward no budget.
- A proxy's shares of direct memory add up to more than it has ([entry 210](../decisions/210-late-readers.md#paused-readers)).

## Paths to a halt

| Cause | Effect |
| --- | --- |
| A failed write or flush, other than a full disk; an `IllegalStateException` or an `Error` in a replica | The node halts |
| An exception in a storage task or while a replica's files are opened | The node halts, because the state of the files is unknown |
| No descriptor for a file that all logs share | The node halts; `ReplicaLimit` keeps at least an eighth free for those files and for peers |
| Another process with the node's id, a foreign cluster, or a refusal by the cluster | The node halts |
| A full disk, an unreadable block, no descriptor for a replica's file, any other exception in a replica | That replica restarts |
| A stored batch that cannot be decoded | The read, lookup or key condition fails |

## Data of release 0.3.0

That release stored an oversized batch and a state checkpoint of 75 MiB on five nodes, with one follower behind the floor. After the upgrade
the batch was readable, a key condition on it held, and the follower installed the checkpoint. The suite does not repeat this run.
