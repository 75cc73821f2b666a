# 286. Default nodes and a proxy at their limits

One cluster of `cluster start --nodes 3 --read-proxies 1` took these steps in turn, and kept the state of each. Its nodes had 1 GiB of heap and 2 GiB of direct memory, and the proxy 96 MiB and 320 MiB.
The Java driver had 520 s. The machine had 32 cores at a load of about 50.

| Step | Result |
| --- | --- |
| Eight records of 16 MiB at once; one more byte | Stored; `RECORD_TOO_LARGE` |
| An atomic append of 1,000 records and 16 MB; of 1,001 | Stored; refused by the client |
| Eight readers of those records through the proxy | All complete |
| 16,385 session names | One `LIMIT_EXCEEDED` |
| 4,096 open anonymous sessions | Each appends |
| 4,097 consumers; 1,024 shards | One `LIMIT_EXCEEDED`; registered |
| 600 named sessions of 20 records each, and 1,200 checkpointing consumers, half through the proxy | Every consumer has 12,000 records |
| 16,384 readers of one client through the proxy | Each gets a record |
| 4,096 partitions, and 40,000 records | Created in 12 s; read whole through the proxy in 28 s |
| HTTP appends of 100,000 and 100,001 records, about 32 MB | 200 and 413 |
| 2,100 HTTP connections | 2,047 are served |

No process logged an error or ran out of memory. The nodes peaked at 1.1 to 1.2 GB of resident memory.

Not run: 256 read replicas, 20,000 connections, the limits of snapshots and of grants, and those before authentication. The proxy's shares of direct memory were not all filled at once.
