# A replica stayed in recovery after the faults of a soak

**Probably fixed; see [entry 421](../../decisions/421-windows-and-slow-links.md). Found by** `fault-tests/run-soak --seed 41` at `2570802f`, in one of 44 rounds, on a machine with a load of about 80 on 32 cores.

**How it showed.** A minute after all faults had ended, node 5's replica of one partition was `RECOVERING`: it waited for a leader, and reported that node 2 did not answer. All other replicas were active.
The histories violated only `RECOVERY`, and the next round passed.

The same run failed its check for leaks: the medians of node 2's direct memory were 125, 157 and 182 MB in its three thirds.

An independent model-run test later reproduced the first symptom with a slow link from the leader, and `SlowLinkRecoveryTest` covers that. The growth of memory was not investigated.
