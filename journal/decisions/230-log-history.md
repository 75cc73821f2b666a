# 230 The history of a log

## Problem

The console showed only the present. An operator who was called ten minutes after a stall could not see that it had happened, or which
replica had caused it. Prometheus has latency per node, not per log, and may not be installed.

## Options

| Option | Verdict |
| --- | --- |
| The browser collects what it polls | Has nothing from before the page was opened |
| Points are entries of a log | Survives restarts, but wakes idle logs, uses their budget, and stops when the majority is lost |
| Only the leader records | A fifth of the memory. But the leader's death, the most common reason to look, would erase everything |
| Every replica records, and a request combines them (chosen) | Rate and consumer lag survive any one restart. Latency and replica lag are lost with the leader's process |

For each 5 s, the point of a replica that knew a leader wins, then the higher term, then the leader's own. A follower that is behind records
nothing, and a process that was paused skips that interval.

## Cost

- An acknowledged batch adds one histogram increment, with the time that the node's metric had already taken.
- One timer per event loop visits 64 replicas at a time. `NodeSampler` would have needed 625 thread handovers for 10,000 replicas.
- An idle replica extends its last point, which allocates nothing and sends nothing.
- A full hour is 720 points of up to 540 bytes, so 10,000 busy logs would need 3.9 GB. A node spends a sixteenth of its heap. An equal
  share per log would leave one busy log among 10,000 idle ones 12 points. The recorder instead computes the highest common capacity that fits.
  A history above it merges the pair that is shortest for its age: counts add up, and latency and lags keep their peaks.

With 7,500 idle replicas on one node of a loaded machine, the recorder took 36 ms of CPU time in 30 s by JFR's sampler, which is 0.12% of a
core, and its objects 2.1 MB. The cost with thousands of busy logs, and the effect on the append path, were not measured.

## Rejected

- Replica lag in records does not compare between a busy and a quiet log, and records divided by the rate would call a follower 1 s behind
  whenever a log with one append per second is sampled in flight. The chart uses the append time of the first missing record.
- With a linear axis, one stall would flatten an hour of latency. That axis is logarithmic.
- With three consumers per point, two stalled ones left one place, and the other lines broke up. A point has five.

Lags are sampled, so a stall of less than 5 s between two samples shows only in the latency, and only if it delayed a majority.
