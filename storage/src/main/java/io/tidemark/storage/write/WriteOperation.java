package io.tidemark.storage.write;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.HardState;
import io.tidemark.core.log.LogTail;
import io.tidemark.core.log.RaftSnapshot;
import io.tidemark.storage.fs.DiskFullException;
import io.tidemark.storage.segment.LogDirectory;
import io.tidemark.storage.shared.SharedEpochs;
import io.tidemark.storage.shared.SharedLogIndex;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** An element of a replica's write queue. It holds one reference to each of its entries. */
public sealed interface WriteOperation {
  record Append(Entry entry) implements WriteOperation {}

  /** Continues after {@code tail}, because the entries up to there are in shared segments. */
  record Skip(LogTail tail) implements WriteOperation {}

  /**
   * Fills the space of skipped entries. It need not wait for earlier operations, except for truncations.
   *
   * @param onDone receives null once they are durable, or else the failure
   */
  record WriteBack(List<ByteBuf> frames, Consumer<@Nullable DiskFullException> onDone) implements WriteOperation {}

  record Truncate(LogTail tail) implements WriteOperation {}

  record SaveHardState(HardState hardState) implements WriteOperation {}

  /** Precedes a {@link Truncate} to {@code tail} that removes shared entries. */
  record CloseEpochs(SharedEpochs epochs, LogTail tail) implements WriteOperation {}

  /** Like {@link CloseEpochs}, but optional: {@code onDone} receives false if the disk is full. */
  record OpenEpoch(SharedEpochs epochs, Consumer<Boolean> onDone) implements WriteOperation {}

  /** {@code onReplaced} runs once the files of the previous generation are deleted. */
  record Install(LogDirectory successor, RaftSnapshot checkpoint, Runnable onReplaced) implements WriteOperation {}

  /** Durably allocates the open segment up to a byte position. {@code onReserved} runs only if that succeeds. */
  record Reserve(long endPosition, Runnable onReserved) implements WriteOperation {}

  /** Frees the unused space of the last segment. */
  record Trim() implements WriteOperation {}

  record Repair(List<Entry> entries, SharedLogIndex index, LongConsumer onUnreadable) implements WriteOperation {}

  record Flush(Runnable onDurable) implements WriteOperation {}

  default void releaseEntries() {
    if (this instanceof Append(Entry entry)) {
      entry.release();
    } else if (this instanceof WriteBack writeBack) {
      writeBack.frames().forEach(ByteBuf::release);
    } else if (this instanceof Repair(List<Entry> entries, SharedLogIndex _, LongConsumer _)) {
      entries.forEach(Entry::release);
    }
  }
}
