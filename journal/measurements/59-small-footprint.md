# A small footprint, and a benchmark for many machines

**Problem.** A default node has up to 8 event loops, G1's threads and two compilers. Under 500 logs, compiling took 38% of five
nodes' CPU in their first 45 s, and hundreds of processes would each repeat it.

**Choice.** The footprint is ordinary node settings plus a JVM options file, which a local cluster writes at creation. The server
has no mode of its own, so a scale run tests the production code. Nodes are formatted in the command's process, not in one
JVM each. Storage pools are limited to 8 threads per processor: the first run showed 75 to 85 threads per node, about 50 of them
started by the creation of its replicas.

The first run with 105 nodes and 1,000 logs, at 500 records/s, collapsed: 87 records/s, 40,985 elections, and a load average of
500 on 32 shared cores. Awake logs send 160 heartbeat messages a second each, at about 150 µs or more apiece without the optimizing
compiler, and once they time out, pre-votes repeat every 50 to 100 ms with no backoff. The logs recovered when the load ended,
and no answer was wrong. The small footprint now sends a third of the heartbeats. A backoff of pre-votes was not built.

The benchmark's processes meet through a log of the cluster under test. That needs no remote shell, shared directory or
port of its own. Each process owns its logs, because verification needs a log's whole history in one place; histograms are
merged, not their percentiles. The controller's work cannot be told from a replica's within one process, so the benchmark can
drain the metadata nodes first.
