# The start time of every command, and four caveats

## Start time

[79](../measurements/79-install-and-start-time.md) and [80](../measurements/80-tls-start-time.md) measured only `log list`, the cheapest client command. These are
medians of 10 runs in seconds, with the slowest in parentheses, for five local nodes on 32 otherwise idle cores. The runs before and
after were 40 minutes apart.

| Command | Before, distribution | After, distribution | After, checkout |
| --- | --- | --- | --- |
| `--help` | 0.41 (0.48) | 0.24 (0.34) | 0.31 (0.34) |
| `log list` | 0.50 (0.56) | 0.32 (0.37) | 0.31 (0.34) |
| `log status` | 0.59 (0.64) | 0.36 (0.38) | 0.35 (0.39) |
| `append` | 0.78 (0.87) | 0.37 (0.42) | 0.41 (0.42) |
| `read` | 0.74 (0.80) | 0.37 (0.39) | 0.36 (0.39) |
| `log list`, TLS | 0.67 (0.77) | 0.40 (0.43) | 0.41 (0.45) |
| `log status`, TLS | 0.90 (0.97) | 0.49 (0.54) | 0.49 (0.59) |
| `append`, TLS | 1.02 (1.15) | 0.49 (0.51) | 0.49 (0.53) |
| `read`, TLS | 0.98 (1.06) | 0.52 (0.54) | 0.49 (0.53) |

With TLS, three commands are at the target of 0.5 s and have no margin. What remains of such an `append` is 0.06 s for the JVM, 0.17 s
for picocli with the curve's table beside it, 0.04 s for the TLS context, and 0.16 s for two handshakes and the requests, all in the
interpreter. The launcher takes 0.01 s, and closing the client 0.02 s.

Bulk transfers did not get slower. For 600,000 lines of 100 bytes, in two alternating runs, `append` went from 1.42 and 1.26 s to
1.00 and 1.09 s, `read` from 1.08 and 0.87 s to 0.63 and 0.78 s, and `read --commit | cat` from 0.91 and 0.97 s to 0.68 and 0.74 s.

### Causes

The figures are for `append` with TLS. Medians of five runs vary by about 0.03 s, so smaller gains come from traces of class loading
and stack samples.

| Cause | Change | Gain, s |
| --- | --- | --- |
| The dynamic archive held only what the first command had loaded: `log status` with TLS loaded over 600 classes from elsewhere | A static archive from a list that covers 18 command lines | 1.02 to 0.86 for a complete AOT cache, in different rounds; not measured alone for the static archive |
| Twelve compiler threads for `append` and `read` | Two | 0.64 to 0.54 |
| Netty's logging fallback, second allocator and JFR events; the JDK's TLS provider loading after BoringSSL | Properties, and more preloading threads | 0.58 to 0.51, in different rounds |
| The first failed class lookup indexes every jar under a lock, the signed Bouncy Castle jars included | Client commands omit those. The jar's manifest lost its class path | 0.03 in the trace |
| Parsing a local cluster's configuration, and picocli's annotation proxies | Preloaded | About 0.04 and 0.02 in the trace |
| Reflection generates method handles | `jdk.reflect.useNativeAccessorOnly` | 0.62 to 0.58; 0.53 to 0.50 in the final build |
| The JVM relocates the archive, for address randomization | `ArchiveRelocationMode=0`, for commands but not for nodes | 0.017 in the JVM's log. Whole runs showed a gain in one round of three |
| Start-up filled the young generation of 32 MiB | 64 MiB | One pause of 0.023 |

### Rejected

- **The AOT cache**, again the expected winner: 0.605 s against 0.603 for a complete dynamic archive and 0.619 for a static one. It
  cannot hold picocli's Java 5 class files, and replaying its profiles occupies the compiler. Without the replay it took 0.556 s, and
  0.507 s with picocli rewritten to Java 8 class files (the static archive: 0.572). That needs a modified third-party jar, and a
  training run against a cluster on the user's machine, because a cache fits only one JDK build.
- **`AOTClassLinking` for the static archive**: 0.504 against 0.510 s, and its list has constant pool indexes that each build changes.
- **An archive per command**, not built: each first use would take seconds, and a first run that fails leaves an incomplete one.
- **Only the first compiler for `append` and `read`**: 0.46 against 0.52 s, but 2.4 million lines take 3.6 s to append instead of 2.0,
  and `read --json` is 2.7 times slower.
- **Less profiling** (`Tier3DelayOn=0`, `CompileThresholdScaling=3`): 0.47 against 0.52 s in 15 alternating runs, but 0.47 to 0.51 s
  when the table above was repeated, and the long append took 10% longer.
- **Transparent huge pages** gained nothing.

The price of the static archive is a generated file in the repository, `conf/cli.classlist`. An outdated list costs only time.

The class path is passed in `CLASSPATH`. As an argument it brings a node's command line close to the 4 KiB that `ProcessHandle`
reads, and `LocalNode` recognizes its process by the end of that line.

Eight concurrent first runs from a read-only installation all succeeded and wrote one archive. With the additional threads, 160
commands, 120 of them with TLS, all completed.

## Caveats

### `snapshot fetch` did not flush the directory

It does now. The test looks for the flush among Flight Recorder's events; no power loss was tested.

### `read --commit | head` skipped records

| Option | Verdict |
| --- | --- |
| Wait until the pipe is empty | `head` reads a whole buffer, and discards the rest |
| Then wait a while for the reader to exit | A race |
| Refuse pipes | Safe, but breaks every script that captures the output |
| Write all but the last byte of a batch, wait until the pipe is empty, then do the same for that byte | Chosen |

A sequential reader calls `read(2)` again only when it has used what it holds, so taking the last byte shows that it needs the last
record. A regular file is now flushed before the checkpoint, too. No writer can see beyond the next process: in `| cat | head`, `cat`
has consumed the records. A socket, and a pipe on a system that answers `FIONREAD` only on the read end, count as delivered when
written.

### An HTTP/1.0 stream from a killed node looked complete

A final marker line would help only clients that look for it, and refusing HTTP/1.0 would break proxies that default to it. While such
a stream is open, the socket has `SO_LINGER=0`, so the kernel resets the connection when the process dies. The orderly close is
restored after the last write. A stream that fails is reset too, and without TLS's `close_notify`; the reset may discard its error line.

### A Kafka reader with `assign` could undo a rewind

Its commits carry no generation. Each connection now remembers the epoch under which it last fetched or committed an offset, and a
commit under another epoch is refused until the client fetches the offset again.

This cannot be closed fully. The first commit on a new connection is the same request as that of `kafka-consumer-groups
--reset-offsets`, and clients echo nothing that could carry an epoch. Refusing it would fail every such reader at each change of
coordinator, because they do not fetch their offsets again. Remembering the client id would fence a restarted reader, whose default id
is the same. A reader that fetches the offset and does not seek to it also lifts its fence.
