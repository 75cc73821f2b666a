# Append latency between machines

## Question

On separate machines, 150,000 appends/s have a p50 of 14 to 18 ms and a p99 of 62 to 98, where a probe has 6 and 10 ([entry 150](150-relays-on-separate-machines.md)).
The simulator and limited links on one machine do not show that tail. Which stage holds those milliseconds: the producer's queue, the leader's, a route or a flush?
And what does each of these gain by itself: relaying for all followers, smaller runs, more rounds in flight, a longer resend timeout, a relay cost by latency, evenly
sized batches, and CUBIC in place of BBR? The setup is that of entry 150.
