# The full job on the block cache

## Question

The emulated job verifies on the block cache at a tenth of the rate, with caches that cover ten times as long. Does the full job hold
150,000 appends/s for 120 readers, and where does its time go? It delivers 18 GB/s on about 60 cores, so only its 24 machines can answer.
