# Check of the benchmark across machines, snapshot files, pipes and lookups

A model-run test of 38cb97b4 on real processes of one machine, with at most four benchmark processes and 800 records/s.

## What failed

| Fault | Fix | Test |
| --- | --- | --- |
| `--stall-shim` with another cluster's directory stalled that cluster. The result was `verified`, with a stall of 3,002 ms on the only node and a longest gap of 66 ms | Compare the cluster ids | `MultiProcessBenchIT` |
| After SIGSTOP, or SIGKILL before the parent's `wait`, three nodes stayed stalled, because `kill(pid, 0)` succeeds for both. The slot also kept the dead process's id, which another process can get | The node clears the slot of a process that has exited, or has sent no heartbeat for 5 s | `FlushStallShimTest` |
| `--sha256 ""` and `?sha256=` published the file without a comparison. A script passes that if the writer exited before it stored its checksum | Refuse it. In Java, the empty string still means unknown | `RecordCommandsTest`, `AdministrationTest` |

The heartbeat is a counter, because a deadline would need the same clock in both processes.

## What held

- Three stalled disks blocked all acknowledgements: stalls of 2.5 s gave a gap of 2,509 ms, and stalls of 1.2 s through three shim directories 1,206 ms.
- Clocks that were off by 3,600 s, -90 s and 0.3 s were measured to within 1 ms, and all processes printed the same result.
- A foreign record and the eviction of a protected reader gave `violation`. A node without a shim process gave `incomplete`.
  SIGTERM and the deletion of `bench-RUN` ended all processes. Evictable readers recovered from four evictions.
- A snapshot file was refused with a wrong checksum, with another owner, and with another user's mapping of a writable descriptor.
  A fetch kept owner, group and permissions, also through a symbolic link, or changed nothing.
- Under a German locale, closed and non-blocking pipes, closed sockets and a full output device gave the expected exit status.
- A node that was just cut off found a log that was created again, over HTTP too. A node with 32 idle logs used 1% of a core.

## Left as it is

- `read` into a socket whose peer has called `shutdown(SHUT_RD)` without closing it exits with 1, not 0.
- A fetch by a user other than root clears the set-user-id and set-group-id bits, as any write to the file does.
- A workload with `rate` 0 is `verified` with no record.
- One of 15 stalls counted no blocked flush, although acknowledgements stopped for its whole duration. The cause is unknown.
