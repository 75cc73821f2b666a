# Blocked log output hung nodes, and a blocked event loop stranded idle logs

Found by an independent model-run test that filled the pipe of standard error. One warning blocked an event loop. If that was not the
loop of the node's heartbeats, its idle logs had no failover either. A halt also waited for its last line.

**Cause.** Only replica events were queued. The node's heartbeats vouched for the sleeping logs of every loop.

**Fix.** `QueuedConsoleAppender` writes all lines on its own thread, and a halt waits at most 2 s for its line. `LoopWatchdog` withdraws
the sleep announcements of a loop that has run no task for three node heartbeats, so the followers elect another leader.

**Cost.** One task every 800 ms on each loop that leads an idle log. A killed process may lose its last queued lines.

**Tests.** `QueuedConsoleAppenderTest`, `BlockedLoopTest`.
