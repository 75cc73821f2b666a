# Logs were unwritable for long after a rack was paused

**Found by** the [runs with 1,000 nodes](../../measurements/83-thousand-nodes.md). **No cause other than CPU time was found, and nothing was changed.**

**Question.** Does a log that has a majority wait for a paused node? [Journal 88](../../decisions/88-election-storm.md) had blamed saturated machines.

**Reading.** Links to peers never block, and are dropped after 1.5 s without a receipt. Elections count the first majority. A relay that is
silent for three heartbeats is bypassed. A client asks all replicas after 200 ms, and leaves a silent node after 750 ms.

**Simulation.** With 300 nodes and 1,500 logs, a third of the nodes and the controller were paused for 20 s, with their sockets open and filling.
The slowest of 99,000 appends took 731 ms, and a new client's slowest lookup, opening and append 1,009 ms. A simulated task takes no time, so this
excludes waiting, but says nothing about the load of 1,000 real nodes.

**Test.** `PausedRackTest` bounds both times; the figures are from `-Dscale.nodes=300 -Dscale.logs=1500 -Dscale.pauseSeconds=20`.
