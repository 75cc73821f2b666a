# A reboot hid a restore, and a copy joined its original

## Problem

A reboot erases the witnesses. Three restored disks on rebooted hosts then looked like a power loss, and acknowledged offsets were
reused. An only founder that was restored or formatted again led a second cluster. A restored read replica served discarded records, and a
backup at other addresses found the original's nodes in its catalog.

The rule for every fix: a defence against faults outside the model costs nothing inside it, and no inference deletes an intact replica.

## The marker

One file per node, on a second file system, holds a lower bound of each replica. It can be arbitrarily stale, which decided the design.
The options below were rejected by argument, not built.

| Option | Why not |
| --- | --- |
| Flush the witness | A second flush per append, and a hung file system stops the log |
| Compare only the durable position | Truncation lowers it, so a stale marker would mark an intact disk as rolled back |
| Compare only the commit position | A follower can stop before it learns of the last commit |
| Compare activations, as the witness does | A stale marker names an older one, and that rule deletes the replica. An activation is an entry, so the position covers it |
| One file per log | One flush per busy log and second |
| A directory beside the witnesses | It is in memory. `/var/tmp` alone is not enough either: the unit's `PrivateTmp` and containers discard it |

So the commit position always counts, and the durable position only while the disk's term is not above its own. A truncation needs a
higher term, which storage writes first.

The position alone does not stop a restored only founder, because one rolled-back disk of one looks like a restore of all nodes. The marker
therefore has the voters, and a rolled-back disk that lacks one counts as empty. The price is outside the model: after a restore of all data
directories, a log whose voters had changed waits for `log trust-disks`, now also after a reboot.

## Read replicas

A read replica wrote its witness right after its start, so a second restart would have passed as confirmed. It now writes it only after a
leader has confirmed the history.

## Copies

Exiting when all addresses have changed would forbid moving a cluster, and a new UUID would have to be agreed before the first connection. A node
instead ignores its stored catalog's addresses if its configuration shares none of them. The move of an only founder looks exactly like a copy,
so it needs one member in `peer-addresses`. A node with an empty disk has no stored catalog, and is not protected.

## Evidence

- With the four checks disabled, 14 cases of `MarkerTest`, `ClusterCopyTest`, `IdentityTest`, `RestoreTest` and `LostMajorityTest` fail.
- 1,500 seeds pass with the invariant `IntactDiskIsNotRolledBack`; 384 of them had full, hung or erased marker stores.
- Wrong guess: that the invariant needs no exception. A removed replica that crashes before its tombstone is rightly behind its removal.
- The cost on the append path, one small allocation and one map update per witness write, was not measured.
- The model with markers holds for 3 entries (8,036,280 states); with 4 it did not finish in 400 s.
