# Cheap turns

**Problem.** With 256 partitions, an entry costs its five replicas about 0.3 ms. The profile is flat: turns take 32%, socket reads with their handlers 19%, socket writes 10%, deliveries 7%,
segment maintenance 6% and codecs 6%. Trivial methods that first touch an object stand out, which suggests cache misses.

| Change | Effect |
| --- | --- |
| A turn requests no further turn for its own append or commit | Two of a leader's turns per entry. Also applies to one busy log |
| While coalescing, a follower reports a flush without a turn, and a leader takes one for its flush only if that commits | One turn of each replica |
| A commit notice waits for the next tick, whose entries usually carry it | One message and one turn per follower with readers |
| A turn calls two services instead of eleven, and an entry three | |
| Busy logs check their services at different phases | No burst of all logs every 100 ms. Not measured alone |
| After 5,000 uses, a record's codec becomes two method handles | Encoding and decoding an `Append` takes 112 to 129 ns instead of 386 to 543, on a busy machine |

An entry now takes 6.2 turns and 8.0 messages, and `ManyBusyLogsTest` asserts both. **The first four changes together saved only 5%:** 14.3 to 13.6 cores, in the runs of
[entry 430](430-rounds-per-node.md). We had expected a fifth. The turns that went were probably the cheap ones, whose state was still in the cache.

Hand-written layouts for the hot messages were the alternative to method handles. They would repeat each schema, and would not cover the sessions in state checkpoints, which were 40% of
the codecs' time. Reflection stays for the first uses, since compiling takes 3 to 58 ms, which a short command cannot regain.
