# The full job for ten minutes

## Question

Both long runs of [entry 160](160-full-job-on-machines.md) failed: a leader that had lost cores kept leading, and readers that had missed their proxy's cache never returned. With those two
causes addressed, do 120 readers stay current at 150,000 records/s for ten minutes, with TLS, and through faults? Do memory, descriptors and disk stay flat at that rate?
The job needs 18 GB/s and about 60 cores, which one machine does not have. The smallest cluster that has carried it has five servers, four producer machines and 15 reader machines.
