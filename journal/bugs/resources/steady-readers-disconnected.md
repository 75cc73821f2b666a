# Native readers that read slowly but steadily were disconnected

**Found by** a model that followed up the same fault of [HTTP readers](steady-http-readers-disconnected.md).

**How it showed.** 60 native and 60 Kafka connections read records of 900 KB at 50 KB/s from one small node. Within 25 s it closed 32
of the native ones. It closed no Kafka connection, although they use the same signal.

**Cause.** Progress was a shorter send queue. The kernel accepts more only after a third of its buffer has drained, and a queue
that is refilled or always empty never gets shorter.

**Fix.** Progress is the total of written bytes, or, with epoll, a recent transmission of new data according to `TCP_INFO`. A
smaller send buffer, as for HTTP, was rejected because it limits the throughput of every reader.

**Result.** Five runs with 120 or 160 readers closed 2 in all, both in the first run. Their cause was not established. TCP shows a reader's
progress only when its window opens, so one that drains a large receive buffer very slowly can still look stalled. The Java client always
drains its socket.

**Still open.** Between plain loopback sockets, a reader at 50 KB/s left the sender without a transmission for up to 2.6 s with a receive buffer
of 128 KiB, and for 6.4 to 7.9 s once the kernel had grown it to 1.9 to 2.7 MB. That is near the limit of 10 s, and the likely cause of the two
closes. During such a gap the sender cannot tell the reader from a paused one. A longer limit only moves the threshold, and lets paused readers
block the others for longer.

**Cost.** One system call per second and reservation, only while others wait for memory.

**Test.** `FrameDeliveryTest.reportsSendProgressAlthoughTheQueueIsEmptyAtEachSample`. The kernel's part depends on timing, and was
checked only on real processes.
