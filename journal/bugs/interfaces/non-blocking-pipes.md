# `read` and `append` failed on non-blocking pipes

**Found by** an independent model-run test of the command line.

**How it showed.** `IO_ERROR`, once the output pipe was full or the input pipe empty.

**Cause.** Java's streams throw on EAGAIN.

**Fix.** `BlockingStreams` retries each millisecond. Output goes through a channel, which reports how much of a write succeeded.

**Test.** `BlockingStreamsTest`.
