# A `local` read returns records of a deleted log

**Found by** an independent model-run test under partitions. **Not fixed, because no fix is possible.**

**How it shows.** A node is cut off, the others delete a log, and a client that reaches only that node reads it with `local`.

**Why it stays.** Three promises conflict: a `local` read needs no majority, a deletion needs only a majority, and readers of a deleted
log fail. To the cut-off node and its client, a deletion looks exactly like the loss of all other nodes: neither receives a message.
In the second case the read must succeed, so it succeeds in the first. A lease on `local` reads would end them in the very outage that
they exist for. A deletion that waits for every replica would be impossible while one node is down.

**Bounds.** The records were committed to that log, and are never mixed with its successor's. A client that reaches any informed node
finds the deletion, and the replica is removed once its node is connected again.

**Test.** `DeletedLogReadTest` checks these bounds.
