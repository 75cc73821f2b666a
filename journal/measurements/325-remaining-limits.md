# 325. Default nodes and a proxy at the remaining limits

These runs complete [entry 286](286-default-nodes-at-their-limits.md). Each had a new cluster from `cluster start --read-proxies 1` with default memory, and a Java driver with a timeout. The machine had 32 cores
at a load of 60 to 160. Each row is one run.

| Step, on three nodes | Result |
| --- | --- |
| 17 uploads of 6 MiB, which pause | 16 are open at once; all 17 are published |
| 130 undeclared kinds | Two get `LIMIT_EXCEEDED` |
| 10,000 manifests with URIs of 900 characters | They [occupied a processor](../bugs/resources/manifests-occupy-event-loop.md) per node, and did not end in four minutes. After the fix 5,858 are stored and the rest refused, in 34 s |
| 10,500 connections that subscribe and do not read, while 20 MB are appended | Each gets an answer; the driver did not tell records from refusals. A later reader gets every record |
| 3,000 unauthenticated connections under TLS | About 1,024 stay open, and none after 11 s. Appends continue |
| 100,010 grants, 64 at a time | 100,007 are stored, so concurrent ones can pass the limit. The last 10,000 take 89 s, against 20 to 30 s for the first |

No node logged an error. They peaked at 1.4 GB of resident memory.

For the proxy, one node took up to 13 MB/s, which one current reader followed. Within 20 s, these clients connected and read nothing for another 25 s:

- 380 native, Kafka and HTTP readers each, at different older offsets;
- 380 readers of twelve large records;
- for "all": 380 readers of compressed batches of 15 MB, half with a filter; 76 HTTP readers of 256 partitions; 32,768 subscriptions; and 760 incomplete frames of 1 MiB.

| Clients | Large records | Before the [fixes](../bugs/resources/large-records-exhaust-proxy.md) | After them | Slowest delivery after them | Peak resident MiB |
| --- | --- | --- | --- | --- | --- |
| The first two | 16 MiB | 21 errors of direct memory | No error | 0.7 s | 515 |
| The first two | 3.5 MB | 11,908 errors | No error | 0.8 s | 435 |
| All | 16 MiB | One run passed, and in another the heap ran out | No error | 1.6 s | 505 |

Not run: 20,000 connections, since the machine's hard limit of 20,000 descriptors allows half of that; and 256 read replicas, whose processes did not fit in the available memory.
