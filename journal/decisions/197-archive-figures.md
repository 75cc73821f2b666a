# 197: The archive's figures

[Entry 237](../measurements/237-runs-before-0.3.0.md#archive) has the runs. Two goals are missed, and neither was fixed.

## One cold reader

It gets 0.7 to 1.1 GB/s from stores in memory that give 10 and 33 GB/s. On a loaded machine, MinIO was then limited to 2 Gbit/s, of which
`curl` got 239 MB/s and the reader 108. The guess that blocks were fetched twice was wrong: three reads of 1.01 GB each moved 1.01 GB. They
took 9.5, 8.1 and 6.1 s, and one without the limit 5.0 s, of which the reader's own process used 2.7 s of CPU. So those runs lacked CPU,
and the share of a limited link is still unknown. Sixteen blocks of read-ahead would allow about 300 MB/s from a store that answers in 50 ms.

## Memory

The largest node grows by 134 to 335 MiB, although uploads and reads hold at most 160 MiB. Each block is a new heap array of 1 MiB, which
G1 allocates outside the young generation, and it grows the heap before it collects them. That is a hypothesis; a node that only served
one cold read reached 700 to 840 MiB. The fix to try is blocks in pooled direct buffers, which would also save a copy per read. Larger G1
regions would make every young collection copy the cache.
