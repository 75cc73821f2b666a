# `read --commit` checkpointed records in a socket's buffer

**Found by** an independent model-run test of the clients.

**How it showed.** A reader on a socket that exited early lost the buffered records.

**Cause.** Only files and pipes waited for delivery.

**Fix.** A Unix socket waits for an empty send queue, and checks that the peer did not close with unread data. A network socket is refused, because its peer's kernel acknowledges unread bytes. No fix is possible for `| cat | head`: `cat` has read the records, and no descriptor shows what it did with them. `| cat | head -n 1` and `| cat | sort` make the same calls on the pipe, and in both `cat` exits with 0 if the records fit the second pipe. Following the pipeline through `/proc` would not help, since any stage may drop or buffer what it has read, as `(head -n 1; cat >/dev/null)` does. Refusing pipelines of several stages would refuse `| jq | loader`, and miss a stage that forwards over a socket.

**Test.** A manual run with a socket pair whose reader takes one line.
