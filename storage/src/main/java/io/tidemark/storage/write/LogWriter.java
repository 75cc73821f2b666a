package io.tidemark.storage.write;

import io.tidemark.core.Invariants;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.EntryHeader;
import io.tidemark.core.log.HardState;
import io.tidemark.core.log.LogTail;
import io.tidemark.core.log.RaftSnapshot;
import io.tidemark.storage.fs.AsyncWriter;
import io.tidemark.storage.fs.DiskFullException;
import io.tidemark.storage.fs.FileHandle;
import io.tidemark.storage.fs.FileSystem.OpenOption;
import io.tidemark.storage.io.BlockWriter;
import io.tidemark.storage.io.Blocks;
import io.tidemark.storage.io.MirroredFile;
import io.tidemark.storage.io.StorageContext;
import io.tidemark.storage.io.TaskScope;
import io.tidemark.storage.recovery.RecoveredReplica;
import io.tidemark.storage.segment.LogDirectory;
import io.tidemark.storage.segment.LogMaintenance;
import io.tidemark.storage.segment.Segment;
import io.tidemark.storage.segment.SegmentAppender;
import io.tidemark.storage.segment.SegmentRepair;
import io.tidemark.storage.segment.SegmentSpace;
import io.tidemark.storage.segment.SegmentWriteBack;
import io.tidemark.storage.segment.SparePool;
import io.tidemark.storage.shared.SharedEpochs;
import io.tidemark.storage.shared.SharedLogIndex;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Executes a replica's write queue. Consecutive appends share one write and one flush. Any other operation first makes
 * the earlier ones durable, so that a crash leaves a prefix of the queue.
 */
public final class LogWriter implements Closeable {
  /** A waiting flush callback is not delayed by more than this many bytes in its group. */
  private static final int MAX_GROUP_BYTES = 4 << 20;

  private final StorageContext context;
  private final TaskScope scope;
  private final LogMaintenance maintenance;
  private final SparePool spares;
  private final SegmentSpace space;
  private final MirroredFile<HardState> hardStateFile;
  private final RandomGenerator saltGenerator;
  private final List<Runnable> waitingCallbacks = new ArrayList<>();
  private LogDirectory directory;
  private LogTail tail;
  private @Nullable SegmentAppender appender;
  private long unflushedBytes;
  private boolean directoryFlushNeeded;
  private boolean spareRequested;

  public LogWriter(StorageContext context, TaskScope scope, LogMaintenance maintenance, SparePool spares,
      SegmentSpace space, RecoveredReplica replica) {
    this.context = context;
    this.scope = scope;
    this.maintenance = maintenance;
    this.spares = spares;
    this.space = space;
    this.hardStateFile = replica.hardStateFile();
    this.saltGenerator = new SplittableRandom(context.drawSeed());
    this.directory = replica.directory();
    this.tail = replica.log().tail();
  }

  void writeBatch(List<WriteOperation> batch) throws IOException {
    executeOperations(batch);
    flushGroup();
  }

  /** Returns whether the batch only extends the open segment, by so little that {@link #startBatch} can take it. */
  boolean canStartBatch(List<WriteOperation> batch) {
    long sizeBytes = 0;
    for (WriteOperation operation : batch) {
      if (operation instanceof WriteOperation.Append(Entry entry) && !entry.header().startsSegment()) {
        sizeBytes += entry.getSize();
      } else if (!(operation instanceof WriteOperation.Flush)) {
        return false;
      }
    }
    return appender != null && sizeBytes > 0 && appender.canStartFlush(sizeBytes);
  }

  /** Like {@link #writeBatch}, without blocking. No other method may be called before {@code onDone}. */
  void startBatch(List<WriteOperation> batch, AsyncWriter writer, Consumer<@Nullable IOException> onDone)
      throws IOException {
    executeOperations(batch);
    Objects.requireNonNull(appender).startFlush(writer, failure -> {
      if (failure == null) {
        reportGroup();
      }
      onDone.accept(failure);
    });
  }

  private void executeOperations(List<WriteOperation> batch) throws IOException {
    for (WriteOperation operation : batch) {
      switch (operation) {
        case WriteOperation.Append(Entry entry) -> appendEntry(entry);
        case WriteOperation.Skip(LogTail newTail) -> skipEntries(newTail);
        case WriteOperation.WriteBack writeBack -> writeBackEntries(writeBack);
        case WriteOperation.Flush(Runnable onDurable) -> waitingCallbacks.add(onDurable);
        case WriteOperation.SaveHardState(HardState hardState) -> {
          flushGroup();
          hardStateFile.writeValue(hardState);
        }
        case WriteOperation.CloseEpochs(SharedEpochs epochs, LogTail newTail) -> {
          finishSegment();
          eraseHeaderAfter(newTail);
          epochs.updateFile(context.fileSystem(), directory.getPath());
        }
        case WriteOperation.OpenEpoch opening -> openEpoch(opening);
        case WriteOperation.Truncate(LogTail newTail) -> {
          finishSegment();
          directory.truncateSuffix(newTail);
          space.setFileEndPosition(0);
          tail = newTail;
        }
        case WriteOperation.Install(LogDirectory successor, RaftSnapshot checkpoint, Runnable onReplaced) -> {
          finishSegment();
          successor.createFiles(checkpoint);
          maintenance.deleteGeneration(directory, onReplaced);
          space.setFileEndPosition(0);
          directory = successor;
          tail = checkpoint.tail();
        }
        case WriteOperation.Reserve(long endPosition, Runnable onReserved) -> reserveSpace(endPosition, onReserved);
        case WriteOperation.Trim _ -> trimLastSegment();
        case WriteOperation.Repair(List<Entry> entries, SharedLogIndex index, LongConsumer onUnreadableBlock) -> {
          // The appender's copy of its partial block may hold the damaged bytes.
          finishSegment();
          new SegmentRepair(context, directory, saltGenerator, onUnreadableBlock).rewriteEntries(entries, tail);
          index.releaseConflictingRecords(entries);
        }
      }
    }
  }

  @Override
  public void close() throws IOException {
    if (appender != null) {
      appender.close();
      appender = null;
    }
  }

  private void appendEntry(Entry entry) throws IOException {
    if (entry.header().startsSegment()) {
      finishSegment();
    } else if (!waitingCallbacks.isEmpty() && unflushedBytes + entry.getSize() > MAX_GROUP_BYTES) {
      flushGroup();
    }
    if (appender == null) {
      appender = openAppender(entry.header());
    }
    appender.addEntry(entry);
    unflushedBytes += entry.getSize();
    tail = entry.header().getTailAfter();
    requestSpareIfDue(appender.getSegment());
  }

  private void requestSpareIfDue(Segment segment) {
    if (!spareRequested && spares.isNearlyFull(segment.getFilePosition(tail))) {
      spareRequested = true;
      maintenance.prepareSpare(directory);
    }
  }

  private void skipEntries(LogTail newTail) throws IOException {
    finishSegment();
    tail = newTail;
    requestSpareIfDue(Objects.requireNonNull(directory.findSegment(tail.getIndex())));
  }

  private void writeBackEntries(WriteOperation.WriteBack writeBack) throws IOException {
    // The appender's copy of its partial block may lack the entries.
    finishSegment();
    try {
      new SegmentWriteBack(context, directory)
          .writeEntries(writeBack.frames().stream().flatMap(frames -> Entry.readAll(frames).stream()).toList());
      scope.postCallback(() -> writeBack.onDone().accept(null));
    } catch (DiskFullException e) {
      scope.postCallback(() -> writeBack.onDone().accept(e));
    }
  }

  /**
   * Durably invalidates the entry after {@code newTail} in the log's own segment. Closing the epochs then removes its
   * shared copy, so a crash leaves either all truncated entries or none.
   */
  private void eraseHeaderAfter(LogTail newTail) throws IOException {
    Segment segment = directory.findSegment(newTail.getIndex() + 1);
    if (segment == null) {
      return;
    }
    long position = segment.getFilePosition(newTail);
    try (FileHandle file =
        context.fileSystem().openFile(directory.getPath(segment), OpenOption.WRITE, OpenOption.DIRECT)) {
      if (position + EntryHeader.BYTES <= file.getSize()) {
        new BlockWriter(file, context.allocator(), position)
            .overwriteBytes(List.of(ByteBuffer.allocate(EntryHeader.BYTES)));
        file.flush();
      }
    }
  }

  private void openEpoch(WriteOperation.OpenEpoch opening) throws IOException {
    flushGroup();
    try {
      opening.epochs().writeFile(context.fileSystem(), directory.getPath());
      scope.postCallback(() -> opening.onDone().accept(true));
    } catch (DiskFullException _) {
      scope.postCallback(() -> opening.onDone().accept(false));
    }
  }

  private SegmentAppender openAppender(EntryHeader header) throws IOException {
    Segment last = directory.findSegment(header.index());
    if (!header.startsSegment() && last != null && last.getUnsealedIndex() != null) {
      return new SegmentAppender(context, directory.getPath(last), last, last.getFilePosition(tail));
    }
    Segment segment = new Segment(header.getTailBefore());
    segment.setSalt(saltGenerator.nextInt());
    segment.unseal();
    Optional<Path> spare = spares.takeSpare(directory, segment.getStart());
    if (spare.isPresent()) {
      context.fileSystem().rename(spare.get(), directory.getPath(segment));
    }
    directoryFlushNeeded = spare.isEmpty();
    spareRequested = false;
    Invariants.checkInvariant(directory.addSegment(segment), "%s already has a segment at index %s",
        directory.getPath(), segment.getStartIndex());
    return new SegmentAppender(context, directory.getPath(segment), segment, 0);
  }

  private void reserveSpace(long endPosition, Runnable onReserved) throws IOException {
    if (appender == null) {
      Segment last = Objects.requireNonNull(directory.findSegment(tail.getIndex()));
      appender = new SegmentAppender(context, directory.getPath(last), last, last.getFilePosition(tail));
    }
    if (appender
        .tryAllocate(Blocks.alignUp(appender.getSegment().getFilePosition(tail) + endPosition - tail.bytePosition()))) {
      space.setFileEndPosition(Math.max(endPosition, space.getFileEndPosition()));
      waitingCallbacks.add(onReserved);
    }
  }

  private void trimLastSegment() throws IOException {
    flushGroup();
    Segment last = directory.findSegment(tail.getIndex());
    if (last != null) {
      directory.trimSegment(last, tail);
    }
    space.setFileEndPosition(0);
  }

  private void finishSegment() throws IOException {
    flushGroup();
    close();
  }

  private void flushGroup() throws IOException {
    if (appender != null) {
      appender.flush();
    }
    if (directoryFlushNeeded) {
      context.fileSystem().flushDirectory(directory.getPath());
      directoryFlushNeeded = false;
    }
    reportGroup();
  }

  private void reportGroup() {
    unflushedBytes = 0;
    waitingCallbacks.forEach(scope::postCallback);
    waitingCallbacks.clear();
  }
}
