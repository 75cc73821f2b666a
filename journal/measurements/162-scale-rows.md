# A hundred machines

## Question

Partitioned logs, shared segments, designated successors and the controller's own event loop have run only in the simulator and on one machine, which saturates at
150,000 records/s over 500 logs. Does one log of 500 partitions hold 1,000,000 records/s? And is every log of 1,000 nodes writable within 3 s of a rack's loss?
Both need about 300 cores, so the setup is 100 machines with three cores each.
