# A hundred machines again

## Question

[Entry 225](../decisions/225-segments-follow-the-rate.md) removed the flushes that saturated five nodes' disks on one machine. Was that the whole cause on 100 machines, and what limits
1,000,000 records/s now? And what do 1,000 nodes do at 50,000 records/s, which has never been run? Both need about 300 cores.
