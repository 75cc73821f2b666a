# One queue for all tests

## Problem

`.ci/run` took 25 to 46 minutes on 32 cores. The model, Maven and the scripts ran in turn, and only two modules used more than one JVM ([196](196-parallel-ci.md)).

## Decision

`./run-tests` builds once, and then starts each test class, Spin case and script as a job. A job weighs 1 to 4 cores by its kind. The longest start first, and a job that
lacks cores is not overtaken. The simulator's JVMs get two processors, 4 GiB and a lower priority.

| Question | Option | Result |
| --- | --- | --- |
| Starting a class | Maven with `-T` and more forks | Not built: a module's tests would wait for those of its dependencies |
| | JUnit's console launcher | Chosen. A small class takes 2 s. It repeats a few of Surefire's options |
| Ports | Reserve them in every fixture | Not built: about ten fixtures and all scripts choose their own |
| | A network namespace per job | Chosen. It also works without root, in a user namespace. Four scripts downloaded kafkajs, and now use the installed one |
| Leftover nodes | The process group | Not built: it misses a process that starts a new session |
| | A variable in the environment | Chosen. It also finds the JVMs for the thread dumps |
| Formatter and Checkstyle | In the build | After 125 s on 12 cores, it had only reached `server` |
| | Jobs of the queue, of 53 and 63 s | Chosen. The build with Error Prone takes 113 s |

## Measurements

One run of the tests of `0ce69b29`, in two parts of 8 minutes on 24 cores and 13.4 minutes on 18, without recorded durations. The machine's other cores were busy.
All 557 jobs passed, and no script needed a second attempt.

| Jobs | Count | Sum of their times, s | Longest, s |
| --- | --- | --- | --- |
| Simulator | 127 | 3,728 | 174 |
| `*IT` and `*Suite` | 23 | 1,711 | 254 |
| Scripts | 29 | 998 | 98 |
| `examples` | 8 | 557 | 369 |
| Other classes | 270 | 2,180 | 102 |
| Spin | 95 | 243 | |
| `check-install`, browser | 2 | 460 | 314 |

Times multiplied by weights give about 21,700 core-seconds, so 32 cores should need 11 minutes after the build's 2. **That is an estimate.** The processors are the limit, and no class had to be split.
The next gain is the build, during which most cores are idle.

**The same tests ran.** A dry run of `mvn -Plong,kafka-clients verify` lists 428 classes and 2,270 methods. The queue's reports have the same classes and all those methods. Their 150 further methods are
those of parameterized classes, which a dry run does not expand. Of 4,415 cases, 6 were skipped by their own assumptions.

## Intermittent results

| Test | Cause | Change |
| --- | --- | --- |
| `UnavailablePartitionIT` | An election after a pause could use up a timeout of 4 s | It waits until the partition answers, and repeats one opening. No assertion changed |
| `kafkajs-exits-after-rewind`, `kafkajs-stalls-after-coordinator-change` | A heartbeat could precede the commit | The heartbeat interval is longer than the script |
| `kafkajs-cached-probe-stores-send-twice` | A timer of 1 s placed the stop | The client blocks after the response until the node has stopped |

A miss of those three scripts now fails the run. **`acks-zero-reordered-after-link-stall` could not be forced,** and may still miss. Stalling the link until a later record was stored reordered nothing
in three runs, and neither did moving the client by a Metadata request, in two. The stalled batches were probably discarded. `MovedProducerTest` forces that bug by delaying one message.

The scripts' older rule of up to three attempts remains. Each failed attempt is now logged.
