# The full job on separate machines

## Question

The simulator reproduces the proxies' common rate below the stream's, and the flat trees of [entry 159](../decisions/159-flat-forwarding.md) remove it there. It charges
no CPU time, has no TCP, and does not run the limit on readers. Do 15 proxies with eight readers each hold 150 MB/s at a real round trip, and through faults?
That is 18 GB/s and about 60 cores, which one machine does not have.
