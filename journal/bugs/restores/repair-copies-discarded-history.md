# A repair copied entries and checkpoints from a discarded history

**Found by** an independent model-run review, and then reproduced in the simulator.

**How it showed.** A replica had a damaged entry or state checkpoint, and the peer that it asked had started from a disk
of a history that a restore had discarded. The replica overwrote its file with that peer's bytes. Two faulty voters
suffice.

**Cause.** A peer served whatever it had applied, and the requester compared only indexes.

**Fix.** A peer serves entries only up to the requester's committed position, and only if its own log has that
position's term, or it is active under a leader of the same history. The requester accepts a checkpoint only if its
term is that of the segment which follows it.

**Cost.** A peer that lags in an older term and has no leader serves no repair.

**Test.** `DiscardedRepairTest`.
