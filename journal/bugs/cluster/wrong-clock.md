# A wrong clock exhausted memory and stayed in the log

- **Found by:** a model-run test with shifted clocks
- **How it showed:** A node whose clock was 10 minutes behind ran out of memory. After one leader had been a day ahead,
  all nodes did, and lookups by time and decision dates stayed wrong.
- **Cause:** The tail cache compared entry times with the wall clock. Entry times never decrease, so later entries
  inherited a future one.
- **Fix:** The cache ages by the monotonic clock, and so does `repair-delay` within one controller. Nodes exchange their
  wall clocks, and a node that a majority contradicts by over 5 s uses the time of that majority for entries and tokens.
  Letting entry times decrease was rejected: the index is searched by bisection, and a leader that is behind would hide
  correct records.
- **Cost:** 8 bytes per node heartbeat. A future time that is in a log already, or that most clocks shared, still stays.
- **Test:** `WrongClockTest`, `ClusterClockTest`
