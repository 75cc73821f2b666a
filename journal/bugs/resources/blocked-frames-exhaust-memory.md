# Thousands of blocked connections exhausted direct memory

Found by reading, and reproduced on a small node: 4,000 connections each sent the first 400 KB of a frame of 1 MiB, and about 2,000
allocations failed.

**Cause.** A connection buffers up to 512 KiB of a frame before its reservation is granted, and nothing bounded the sum.

**Fix.** While frames wait, a connection without a reservation reads 16 KiB at a time, so it buffers about 64 KiB. Beyond half of direct
memory for all such buffers, a connection that needs more than 8 KiB is closed.

**Failed attempt.** A limit of 1/8 without the smaller reads closed connections in a burst of 200 producers on a small node, and lost their
`acks=0` records. An independent model-run test found that.

**Cost.** Under such an overload some producers reconnect and retry instead of waiting; with `acks=0` they lose records.

**Test.** `MemoryQuotaTest.closesConnectionsOnceTheBeginningsOfFramesExceedTheirLimit` and `limitsReadsOnlyWhileOtherFramesWait`.
