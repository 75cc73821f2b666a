package io.tidemark.storage.write;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.HardState;
import io.tidemark.core.log.LogTail;
import io.tidemark.core.log.RaftSnapshot;
import io.tidemark.storage.recovery.ReplicaDirectory;
import io.tidemark.storage.segment.LogDirectory;
import io.tidemark.storage.wal.WalEpoch;
import java.util.List;
import java.util.function.LongConsumer;

/** An element of a replica's write queue. It holds one reference to each of its entries. */
public sealed interface WriteOperation {
  record Append(Entry entry) implements WriteOperation {}

  /** The frames of consecutive entries that the write-ahead log has made durable. */
  record WriteBack(ByteBuf frames) implements WriteOperation {}

  record Truncate(LogTail tail) implements WriteOperation {}

  record SaveHardState(HardState hardState) implements WriteOperation {}

  record SaveWalEpoch(ReplicaDirectory directory, WalEpoch epoch) implements WriteOperation {}

  /** {@code onReplaced} runs once the files of the previous generation are deleted. */
  record Install(LogDirectory successor, RaftSnapshot checkpoint, Runnable onReplaced) implements WriteOperation {}

  /** Durably allocates the open segment up to a byte position. {@code onReserved} runs only if that succeeds. */
  record Reserve(long endPosition, Runnable onReserved) implements WriteOperation {}

  /** Frees the unused space of the last segment. */
  record Trim() implements WriteOperation {}

  record Repair(List<Entry> entries, LongConsumer onUnreadableBlock) implements WriteOperation {}

  record Flush(Runnable onDurable) implements WriteOperation {}

  default void releaseEntries() {
    if (this instanceof Append(Entry entry)) {
      entry.release();
    } else if (this instanceof WriteBack(ByteBuf frames)) {
      frames.release();
    } else if (this instanceof Repair(List<Entry> entries, LongConsumer _)) {
      entries.forEach(Entry::release);
    }
  }
}
