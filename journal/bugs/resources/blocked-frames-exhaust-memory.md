# Thousands of blocked connections exhausted direct memory

Found by reading, and reproduced on a small node: 4,000 connections each sent the first 400 KB of a frame of 1 MiB, and about 2,000
allocations failed.

**Cause.** A connection buffers up to 512 KiB of a frame before its reservation is granted, and nothing bounded the sum.

**Fix.** These buffers have a total of 1/8 of direct memory. Beyond it, a connection that needs more than 8 KiB is closed.

**Cost.** Under such an overload some producers reconnect and retry instead of waiting.

**Test.** `MemoryQuotaTest.closesConnectionsOnceTheBeginningsOfFramesExceedTheCapacity`.
