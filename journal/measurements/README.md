# Measurements

| Entry | Contents |
| --- | --- |
| [09 Append path tuning](09-append-path-tuning.md) | The baseline, the disk's limits and the tuning trials |
| [39 Compression](39-compression.md) | Codecs, their limits, and what they gain on JSON events |
| [40 Fan-out](40-fan-out.md) | The loopback limit, coalesced pushes and `sendfile` |
| [42 Log size](42-log-size.md) | Restart time and heap against bytes and segment count |
| [53 Probes and idle cost](53-probes-and-idle-cost.md) | Infrequent heartbeats with probes, and what an idle node and a quiet log cost |
| [54 Rack loss timeline](54-rack-loss-timeline.md) | Detection, split votes, and saturation that remains |
| [59 Small footprint](59-small-footprint.md) | Hundreds of nodes on one machine, and the scale benchmark |
| [60 Many logs](60-many-logs-profile.md) | The profile of 500 busy logs, coalescing, and the limit that remains |
| [61 Many logs under overload](61-many-logs-under-overload.md) | A write-ahead log that fell behind, leaders that left equally slow disks, and huge pages |
| [64 Speed with Kafka clients](64-kafka-client-speed.md) | Longer runs against Kafka, and a profile that found no bottleneck in the listener |
| [69 The cost of TLS](69-tls-cost.md) | Measured latency and CPU, and encryption off the leader's event loop |
| [79 Install and start time](79-install-and-start-time.md) | What following the manual found; where a command's first second goes |
| [80 Start time with TLS](80-tls-start-time.md) | A signed jar, a key store in memory, and initialization on several threads |
| [83 1,000 nodes](83-thousand-nodes.md) | A fair baseline, the rates that small machines allow, and two series of runs |
| [92 Second speed pass](92-second-speed-pass.md) | New workloads, segment starts in the slowest 2%, and smaller batches |
| [93 Comparison runs](93-comparison-runs.md) | Kafka beside light, fan-out, failover and catch-up; two failover goals missed on another guest |
| [97 Soak](97-soak.md) | A reader that stopped forever, ports in the ephemeral range, and freed memory in glibc's arenas |
| [98 Separate machines again](98-separate-machines-again.md) | The relay switched too early, but the limit is the leader's machine and one stream |
| [100 Cost of the fixes](100-cost-of-the-fixes.md) | Alternating runs against release 0.1.0 |
| [108 Cost of the format 3 fixes](108-cost-of-the-format-3-fixes.md) | The whole job on unlimited links, in turn with release 0.2.0 |
| [150 Relays on separate machines](150-relays-on-separate-machines.md) | Replication and the read tier at the full rate |
| [158 Full job](158-full-job.md) | 120 readers behind proxies |
| [183 Many logs again](183-many-logs-again.md) | Shared segments, batches and rounds; an idle log of 4,096 partitions |
| [179 Append path in turn](179-append-path-in-turn.md) | Against release 0.2.0 and BookKeeper; TLS and the Kafka listener |
| [160 Full job on machines](160-full-job-on-machines.md) | Twelve runs with 120 readers, from a collapse to one verified run |
| [165 Append latency between machines](165-append-latency-between-machines.md) | The milliseconds of each stage, and each candidate by itself |
| [162 A hundred machines](162-scale-rows.md) | 500 partitions at up to 1,000,000/s; a rack of 1,000 nodes is paused |
| [205 The target rows on one machine](205-rows-on-one-machine.md) | The emulated job with each fault; conditions and filters; late readers on unlimited links |
| [237 Runs before 0.3.0](237-runs-before-0.3.0.md) | Every run of the benchmark workloads, beside Kafka and the baseline; hardware limits; counts in the simulator |
| [207 The full job for ten minutes](207-full-job-for-ten-minutes.md) | Long runs, TLS and faults on separate machines |
| [227 A hundred machines again](227-scale-rows-again.md) | The `scale` rows with larger segments; the seconds of a rack's loss |
| [222 The append path in turn, again](222-append-path-in-turn-again.md) | `stall`, `peak` and `light` beside 0.2.0, the baseline and BookKeeper; TLS costs more than before |
| [228 500 logs on tmpfs](228-many-logs-on-tmpfs.md) | Three unverified runs at a p99 of 134 to 390 ms |
| [248 The last rows before 0.3.0](248-last-rows.md) | `mvn verify` on two cores |
| [281 What the fixes of format 4 cost](281-cost-of-format-4.md) | `stall` in turn with 0.3.0 |
| [286 Default nodes at their limits](286-default-nodes-at-their-limits.md) | No memory error; some limits were not run |
| [304 Where the main job's time goes](304-where-the-time-goes.md) | At a tenth of the rate on one machine, threads wait for cores |
| [325 The remaining limits](325-remaining-limits.md) | Default nodes and a proxy at the limits that entry 286 left out |
| [400 The main job before the block cache](400-main-job-at-full-size.md) | It collapses on idle machines |
| [411 The emulated job on the block cache](411-emulated-job-on-the-block-cache.md) | Pauses verify; the append tail stays |
| [433 The cost of partitions](433-partition-cost.md) | A third less, and still twice the target |
| [470 The full job on the block cache](470-full-job-on-blocks.md) | Ten minutes at 150,000/s, and the cause of the tail |
