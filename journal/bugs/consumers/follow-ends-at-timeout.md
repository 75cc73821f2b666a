# `read --follow` ended if it started during an outage

**Found by** an independent model-run test of the clients.

**How it showed.** It exited with `NO_QUORUM` after `--timeout`.

**Cause.** Only an open subscription waited without a limit.

**Fix.** The command repeats the opening while nodes answer. The library keeps its timeout, because HTTP requests use it.

**Test.** The script that showed it.
