# Waiting frames closed connections, and lost their acks=0 records

**Found by** reading.

**How it showed.** Beyond half of direct memory in the beginnings of frames, connections were closed without a log line. Kafka frames behind an open request did the same at twice the quota of incoming batches.

**Cause.** A connection read about 64 KiB of a frame before it had to wait, and closing it was the only bound on the sum.

**Fix.** Beyond 1/8 of direct memory in such buffers, connections read 1 KiB at a time, and reserve a frame as soon as its size is known. Waiting Kafka frames count toward that total, and Produce requests are not pipelined while the quota is used up.

**Cost.** Small requests take more system calls during such an overload.

**Test.** `MemoryQuotaTest.leavesFramesInTheirSocketsOnceTheirBeginningsExceedTheLimit`.
