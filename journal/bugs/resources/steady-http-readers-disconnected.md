# HTTP readers that read slowly but steadily were disconnected

**Found by** an independent model-run test of the memory quotas.

**How it showed.** Of 120 readers at 50 KB/s each, up to 94 lost their stream within 25 s. Release 0.1.0 kept all of them.

**Cause.** The new quotas close a client that makes no progress for 10 s while others wait. Progress is a completed write, and with a
send buffer of 4 MiB one completes only after about 1.3 MB have been read.

**Fix.** HTTP connections ask for a send buffer of 128 KiB. That limits one stream to about 256 KiB per round trip. A reader far below
the tested rate can still look stalled. The native and Kafka listeners had [the same fault](steady-readers-disconnected.md).

**Test.** The script that showed it, which now keeps 120 of 120. The build has no test, because the case depends on the kernel's timing.
