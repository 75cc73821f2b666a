# Build and launcher

## Problem

Static analysis must run in `mvn verify`, but `bin/tidemark` builds a checkout on first use and should not wait for it.
Every command also pays for a JVM start. All figures are single runs on a shared 32-core machine.

## One output directory for quick and full builds

`-Dquick` skips the formatter check, Checkstyle and Error Prone. Error Prone runs inside javac, and Maven skips javac
when the classes are up to date, so a full build after a quick one would check nothing.

| Option | Verdict |
| --- | --- |
| Recompile in every full build | Not tried: each build of one module would analyze all its dependencies again |
| A separate output directory for quick builds | Not tried: the launcher and the fault tests would need to choose between two jars |
| A quick build leaves `target/unchecked`, and a full build that finds it deletes the classes | Chosen. A null dereference passed a quick build and failed the full build that followed |

## JVM options

The test program started one epoll event loop, allocated one pooled buffer and loaded picocli.

| Change | Before | After |
| --- | --- | --- |
| `-Xms128m` with ZGC, `server` (1 GiB maximum heap) | 3.0 s | 1.1 s |
| The same, `bench` (4 GiB) | 6.6 s | 1.1 s |

The first guess was that ZGC starts as fast as any collector. It commits the initial heap before `main`, the default
initial heap is 1/64 of the machine's memory, and this machine is slow to touch fresh pages. The server has since
moved to G1 ([09](../measurements/09-append-path-tuning.md)).

Short commands use the serial collector, C1 and a class data archive. The run that writes the archive took 1.5 s, and
later runs 0.75 s. Four concurrent first runs, a truncated archive and a read-only directory all ran without a message.

Netty 4.2 on Java 25 allocates direct memory in one of three ways. The test allocated 64 pool chunks of 4 MiB:

| Options | Mechanism | Time |
| --- | --- | --- |
| `--sun-misc-unsafe-memory-access=allow` | `ByteBuffer.allocateDirect`, which zeroes the chunk | 194 ms |
| The same with `--add-opens=java.base/java.nio=ALL-UNNAMED` and `io.netty.tryReflectionSetAccessible` | `Unsafe.allocateMemory` | 16 ms |
| Neither | `malloc` through the foreign function API | 16 ms |

Allowing Unsafe alone, the obvious way to silence the warning, is the worst: each new chunk blocks an event loop for
3 ms. The second row is chosen. Its page faults still happen, but one at a time on first use. The third row was
not distinguishable from the others in one throughput run, so it is the way forward when Unsafe is removed.

## Rebuilding under running nodes

Maven replaces the jars in `cli/target/lib` with new files, but overwrites `tidemark-cli.jar` in place (same inode),
and a JVM reads classes from that file lazily. The launcher therefore deletes the jar before it builds.

## The build on two cores

`mvn verify` must finish in 10 minutes on two cores. Each row is one clean build by an unprivileged user under
`taskset`. Other work loaded the machine, which slowed even the unchanged compile steps by up to a third. The second and
third runs had a raised scheduling priority.

| State | Wall time | CPU time | Main compilation |
| --- | --- | --- | --- |
| Before | 10:34 | 896 s | 101 s |
| `RetentionIT` (87 s) and `OutageTest` (36 s) tagged `long`; C1 only in short test JVMs, the parallel collector in the others | 9:19 | 710 s | 135 s |
| Also the request fuzzer (16 s) and `OutboxRelayTest` (24 s) tagged `long`; the examples' nodes with C1 only | 7:31 | 599 s | 110 s |

Most of the gain is the suites that moved to `-Plong`. The gain of each JVM option was not separable from the load.

| Option | Verdict |
| --- | --- |
| C1 only in every test JVM | Wrong for property tests: `PlacementPropertyTest` took 10.0 s against 3.8 s. `protocol`, `core` and `simulation` keep C2 |
| `-Xms512m` for javac, which starts with 8 MiB | No gain: 28 s of CPU against 26 s for `protocol` and `core` |
| A class data archive for javac | About 0.5 s of CPU less per run, but the JVM prints errors about module options on every run |
| Parallel modules | Not tried: tests with real timeouts would share two cores with a compiler |
