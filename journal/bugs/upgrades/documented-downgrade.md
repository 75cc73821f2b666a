# The documented way back to an older release could not work

**Found by** an independent model-run test of upgrades.

**How it showed.** After the format was raised, a node of 0.1.0 on an empty disk halted at the first entry of format 2.

**Cause.** The manual promised a way back by disk replacement at any time. An old node cannot apply the new rules, so it must halt.

**Fix.** The manual says until when that way exists. `fault-tests/run-upgrade` checks that the old release refuses upgraded data.
