# 196: Parallel CI

## Problem

`.ci/run` took 31.7 minutes on 32 cores, most of them idle: 13.2 for `fault-tests`, 3.6 for `simulation`, 6.1 for the four steps after
Maven, and 1.7 for the model. One JVM ran all classes of a module in turn.

## Decision

Those two modules fork one test JVM per eight cores. With 16 cores, the model runs eight cases at once and the last steps overlap. A machine
with two cores runs everything in the old order.

| Ports of concurrent clusters | Result |
| --- | --- |
| Probe random ports, as before | A port looks free while its node is killed, and one test class drew from only 30 blocks |
| A fixed range per fork | Misses the clusters that `bench` and `demo` start in child processes |
| A network namespace per fork | Needs root |
| A UDP socket on each TCP port's number, held until the process ends | Chosen. It needs no files and no cleanup, and also separates users' concurrent benchmarks |

Maven's `-T` was left out, because the tests of `server`, `http` and `kafka` take ephemeral ports that nothing reserves.

## Measurements

With four forks at a load average of 110 to 135, `fault-tests` took 10.0 minutes, and all its earlier tests passed. From the classes' times
on an idle machine, its three phases need about 1, 4 and 1.5 minutes, and the whole run about 19. That is an estimate; `ProcessFaultsIT`,
at 194 s, is the longest class and the next to split.
