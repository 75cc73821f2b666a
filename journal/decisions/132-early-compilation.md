# Compiling the append path sooner

## Problem

At 200 appends/s the servers used two cores: half in the JVM's compilers, and most of the rest in unoptimized code ([130](130-append-path-counts.md)). The JVM
optimizes a method after 5,000 calls, so the methods of the append path get there one by one during the first minutes.

## Options

`light`, seconds 8 to 15, one run each, two clusters at a time on an otherwise idle 32-core guest. The options also applied to the load generator.

| Options | p50, ms | Server cores |
| --- | --- | --- |
| Default | 2.55 | 2.19 |
| Huge pages | 2.32 | 2.09 |
| and `CompileThresholdScaling=0.1` | 1.52 | 1.37 |
| and 0.02 instead | 1.31 | 1.09 |

We nearly shipped 0.05. It also compiles all the JDK code that only the start uses, which the benchmark's warm-up hides. On a loaded machine:

| Options | CPU seconds of a node, until 4 s after the cluster is ready | `light` p50, ms | Server cores |
| --- | --- | --- | --- |
| Default | 5.5 | 1.78 | 2.52 |
| All thresholds at 0.05 | 26 | | |
| `Tier4InvocationThreshold=1000` | 11 | 1.29 | 1.32 |
| Tidemark's and Netty's at 0.03 | 12 | | |
| Tidemark's and Netty's at 0.1 | 6.8 | 1.37 | 1.25 |

The runs below use the last row, on the nodes only.

`MetaspaceSize=128m` removes a marking cycle with two further pauses, which class loading started during the first appends. Its gain was not measured by itself.
With it, huge pages shortened the leader's pauses at `peak` from 14 to 4 ms. The likely cause is the first write to each page of a new survivor region.

## Together with run to completion

Three runs each, in turn with the commit before this change and [131](131-run-to-completion.md). The first pair met a busy host.

| | Before | After |
| --- | --- | --- |
| `light` p50, ms | 3.09 / 2.94 / 2.73 | 2.43 / 2.05 / 1.99 |
| `light` server cores | 2.7 / 2.2 / 2.5 | 1.6 / 1.4 / 1.5 |
| `light` with TLS, one run: p50; cores | 3.37; 2.5 | 2.40; 1.4 |
| `light` with `busy-polling`, one run: p50; cores | | 1.79; 1.5 |
| `stall` p50, ms | 2.9 / 2.8 / 2.5 | **26** / 2.8 / 2.9 |
| `stall` p99, ms | 11.7 / 7.8 / 7.0 | **82** / 8.0 / 8.9 |

`stall` gained nothing, and may have lost. Its first run was still draining a backlog, whose cause we did not find.

## Decision

We then separated the two changes on a quiet host: `stall`, seconds 12 to 18, in the order ABCCBA.

| | p50, ms | p99, ms | Server cores |
| --- | --- | --- | --- |
| A: neither | 2.27 / 2.29 | 5.7 / 6.0 | 6.1 / 6.0 |
| B: run to completion (**chosen**) | 2.10 / 2.11 | 5.5 / 5.5 | 6.2 / 6.0 |
| C: both | 2.34 / 2.32 | 6.8 / 7.1 | 7.2 / 7.0 |

Early compilation costs the main job a quarter of its p99 and a core, perhaps because the code is optimized from the profile of the start. It is off,
and `conf/server-jvm.options` has the option for light loads.
