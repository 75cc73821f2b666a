# `read --commit` checkpointed records in a socket's buffer

**Found by** an independent model-run test of the clients.

**How it showed.** A reader on a socket that exited early lost the buffered records.

**Cause.** Only files and pipes waited for delivery.

**Fix.** A Unix socket waits for an empty send queue, and checks that the peer did not close with unread data. A network socket is refused, because its peer's kernel acknowledges unread bytes. No fix is possible for `| cat | head`: `cat` has read the records, and no descriptor shows what it did with them.

**Test.** A manual run with a socket pair whose reader takes one line.
