# Do the code's assumptions agree with their sources?

The simulator replaces the file system and the network, so it tests what we believe about them and not whether that is true.
A model that wrote none of the code read `transport`, `storage`, the record codecs, the HTTP server and the Kafka listener
against these sources: the Linux man pages; the source of JDK 25; that of Netty 4.2.21 (`buffer`, `transport`, `codec-http`);
and the source and message schemas of kafka-clients 4.1.0 (the tests run 4.4.0). The source of Netty's `handler` module was
not available in that version, so the row on TLS rests on another release. librdkafka and kafkajs were not read.

## Mismatches

| Assumption | Source | What went wrong | Now |
| --- | --- | --- | --- |
| When a transfer refuses `O_DIRECT`, opening the path again gives the same file | `rename(2)`, `fcntl(2)` | After a rename, the write went to a new file under the old name. The new descriptor also kept cached pages that a failed flush may have lost. It needs a file system that accepts the flag and then refuses aligned 4 KiB transfers; no run has shown one | `F_SETFL` on the same descriptor, then eviction. `RealFileSystemTest.writesToRenamedFileAfterDirectTransferIsRefused` failed before |
| A path is UTF-8 | `sun.nio.fs.Util` encodes with `sun.jnu.encoding` | Under `en_US.ISO-8859-1`, `createDirectory` of `café` was followed by `exists` returning false | The JDK's charset. Checked with a locale built by `localedef`; the build has no test, because it would need that locale |
| An atomic move stores a key | `fsync(2)` | `certificate init` and `issue` flushed nothing, so a power loss could leave an authority with an empty key | The file and its directory are flushed. Not tested with a power loss |
| Without the session cache, no TLS session resumes | `ReferenceCountedOpenSslEngine` enables TLS 1.3 tickets regardless | Only the comment: `NodeSecurity` checks the certificate's validity period itself, and a reload creates a new context | The comment says so |
| A lookup by time answers as Kafka does | `KafkaConsumer.offsetsForTimes` | Past the last record, Kafka answers -1 and we answer the end offset. The timestamp is the requested one | Documented and kept: after -1 a client seeks to a later end, and skips what arrived meanwhile |

## Confirmed

| Assumption | Source |
| --- | --- |
| `fdatasync` covers a changed size, but no directory entry. Every creation and rename that recovery needs is followed by a directory flush, except the rename of a spare, which recovery recognizes by its header | `fsync(2)` |
| A failed flush cannot be retried: the node halts, or after `ENOSPC` recovers the replica from the disk, bypassing or evicting the cache | `fsync(2)`, `posix_fadvise(2)` |
| `fallocate` in mode 0 extends the file with zeros and keeps its content | `fallocate(2)` |
| `close` is not repeated after `EINTR` | `close(2)` |
| Reads and writes may be short, and are continued. A misaligned direct transfer fails with `EINVAL` or uses the cache; buffers, positions and lengths are aligned to 4 KiB | `open(2)` |
| An interrupt closes a `FileChannel`. Log data goes through the C library; `PacedDeleter` expects the exception, and a witness that cannot be opened is deleted | `RealFileSystemTest` |
| `LinkedTransferQueue.put` does not call `offer`, which `StoragePools` overrides | JDK source |
| Threads can share a pooled buffer through `slice` and `nioBuffer`. Only `internalNioBuffer` is shared state, and a slice does not use its parent's | `AbstractDerivedByteBuf`, `AbstractPooledDerivedByteBuf` |
| A channel can move between loops: registration clears its handlers' cached executors | `AbstractChannel.register` |
| Each iteration of a loop calls `runAllTasks(long)`, on which `BatchingIoLoop` depends. Check this at each upgrade | `SingleThreadIoEventLoop.run` |
| A request body that is cut off gets no last chunk, so it cannot pass as complete | `HttpObjectDecoder.decodeLast` |
| The order, type and first version of every field in 16 Kafka requests and their responses; no advertised version is flexible | The message schemas |
| The Java client resets its position after error 1, retries 78, raises 44, resends after 45 and 59, and splits a batch after 10 only if it has several records | `FetchCollector`, `TransactionManager`, `Sender` |

Netty's writability is not used. The transport counts queued bytes itself, and each sender applies its own limit.

## Left as it is

- A 512-byte sector is taken to be written atomically, and a rename between two directories to be durable once the target's
  is flushed (`PacedDeleter`). The man pages promise neither.
- `snapshot fetch` flushes its file but not the directory. A power loss may bring back the previous file, whole. Fixed in [82](../decisions/82-class-archive-and-caveats.md).
- Over HTTP/1.0 the end of the connection ends a stream of records. A failure is reported in a last line, but a killed node's
  response looks complete. HTTP/1.1 has no such gap. Fixed in [82](../decisions/82-class-archive-and-caveats.md).
- Snapshots and checkpoints are read through the page cache, so the scrub may verify a cached copy and not the disk.
