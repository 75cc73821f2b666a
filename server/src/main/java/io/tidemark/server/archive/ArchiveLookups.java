package io.tidemark.server.archive;

import io.netty.buffer.ByteBuf;
import io.tidemark.archive.ArchiveTree;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.LogTail;
import io.tidemark.core.log.RaftSnapshot;
import io.tidemark.core.state.DataEntries;
import io.tidemark.core.state.LogTimes;
import io.tidemark.core.state.TimestampIndex;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.ArchiveRange;
import io.tidemark.protocol.record.ProducerHeader;
import io.tidemark.protocol.record.RecordBatches;
import io.tidemark.protocol.record.RecordCursor;
import io.tidemark.server.lookup.AppendTimeLookup;
import io.tidemark.server.lookup.FutureTimestamps;
import io.tidemark.server.runtime.Responder;
import io.tidemark.server.service.ReplicaAccess;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Answers the lookups by time whose result is below a replica's segments, and passes the others on. A lookup reads one
 * node per level and one block, and nothing if no archived record matches.
 */
public record ArchiveLookups(ArchiveAccess archive) {
  /** The first archived offset, and whether earlier records were cut before the archive began. */
  private record ArchiveStart(long offset, boolean followsCut) {}

  /** Tells whether a record before the archive matches, given the archive's first match. Runs on any thread. */
  private interface EarlierMatchCheck {
    CompletableFuture<Boolean> hasEarlierMatch(ArchiveTree tree, long offset);
  }

  /** Responds with the first offset that was appended at or after {@code timeMillis}. */
  public void findOffset(long timeMillis, Responder responder) {
    AppendTimeLookup.findOffset(archive.replica().context(), timeMillis, responder,
        new AppendTimeLookup.OlderEntries() {
          @Override
          public void readEntry(long offset, Consumer<Optional<Entry>> onRead) {
            if (archive.findState().isEmpty() || offset < archive.getView().getReadableOffset()) {
              onRead.accept(Optional.empty());
            } else {
              archive.readEntries(offset, 0, entries -> onRead.accept(entries.stream().findFirst()),
                  responder::respond);
            }
          }

          @Override
          public void searchEntries(long firstIndex, Runnable searchLocally) {
            searchAppendTimes(timeMillis, firstIndex, responder, searchLocally);
          }
        });
  }

  private void searchAppendTimes(long timeMillis, long firstIndex, Responder responder, Runnable searchLocally) {
    ArchiveStart archiveStart = getArchiveStart();
    searchArchive(range -> range.maxTimeMillis() >= timeMillis && range.lastIndex() >= firstIndex,
        entry -> Optional.of(new ReadResponse.TimestampFound(entry.header().firstOffset(), entry.header().timeMillis()))
            .filter(found -> found.timestamp() >= timeMillis && entry.getIndex() >= firstIndex),
        (_, offset) -> CompletableFuture.completedFuture(archiveStart.followsCut() && offset == archiveStart.offset()),
        found -> new ReadResponse.OffsetFound(found.offset()), responder, searchLocally);
  }

  /** Responds with the first record whose timestamp is at least {@code minTimestamp}. */
  public void findRecord(long minTimestamp, Responder responder, Runnable searchLocally) {
    long floorOffset = archive.getView().getReadableOffset();
    AtomicBoolean hasIgnoredRange = new AtomicBoolean();
    Predicate<ArchiveRange> matches = range -> {
      boolean isIgnored = range.endOffset() <= floorOffset
          && FutureTimestamps.isIgnored(range.maxTimestamp(), range.maxTimeMillis(), minTimestamp);
      hasIgnoredRange.compareAndSet(false, isIgnored);
      return minTimestamp >= 0 && range.maxTimestamp() >= minTimestamp && !isIgnored;
    };
    searchArchive(matches, entry -> searchRecords(entry, minTimestamp, floorOffset),
        createEarlierTimestampCheck(minTimestamp, floorOffset, hasIgnoredRange::get), found -> found, responder,
        searchLocally);
  }

  /**
   * The index in a checkpoint covers the records that were cut before the archive began, and those of a range that was
   * ignored for its highest timestamp. Those of formats 1 and 2 are taken to match if their append time does, or if the
   * record after them does.
   */
  private EarlierMatchCheck createEarlierTimestampCheck(long minTimestamp, long floorOffset,
      BooleanSupplier hasIgnoredRange) {
    ArchiveStart start = getArchiveStart();
    Optional<TimestampIndex> index = archive.replica().context().replica().getTimes().map(LogTimes::timestamps);
    long firstIndexedOffset = index.map(TimestampIndex::getFirstOffset).orElse(Long.MAX_VALUE);
    long unknownEndOffset = Math.min(firstIndexedOffset, start.offset());
    boolean hasUnknown = unknownEndOffset > archive.replica().getState().getFirstOffset();
    boolean matchesAppendTime =
        firstIndexedOffset <= start.offset() && minTimestamp <= index.orElseThrow().getFirstTimeMillis();
    return (tree, offset) -> {
      if (!start.followsCut() && !hasIgnoredRange.getAsBoolean()) {
        return CompletableFuture.completedFuture(false);
      }
      if (hasUnknown && (matchesAppendTime || offset == unknownEndOffset)
          || hasIgnoredRange.getAsBoolean() && firstIndexedOffset > start.offset()) {
        return CompletableFuture.completedFuture(true);
      }
      return tree.readCheckpointBefore(offset).thenCompose(checkpoint -> matchesCutSegments(tree, minTimestamp,
          floorOffset, checkpoint).thenCompose(
              matches -> matches || !hasIgnoredRange.getAsBoolean()
                  ? CompletableFuture.completedFuture(matches)
                  : tree.searchBlocks(
                      range -> range.lastIndex() > checkpoint.tail().getIndex() && range.firstOffset() < floorOffset
                          && range.maxTimestamp() >= minTimestamp,
                      entry -> searchRecords(entry, minTimestamp, floorOffset))
                      .thenApply(found -> found.filter(record -> record.offset() < floorOffset).isPresent())));
    };
  }

  /** No cut record was appended after the record at {@code floorOffset}. */
  private static CompletableFuture<Boolean> matchesCutSegments(ArchiveTree tree, long minTimestamp, long floorOffset,
      RaftSnapshot checkpoint) {
    Optional<TimestampIndex> index = LogTimes.decodeCheckpoint(checkpoint).map(LogTimes::timestamps)
        .filter(found -> found.getMaxTimestamp() >= minTimestamp);
    if (index.isEmpty() || !index.get().hasOnlyFutureMatches(minTimestamp)) {
      return CompletableFuture.completedFuture(index.isPresent());
    }
    return tree.searchBlocks(range -> range.endOffset() > floorOffset,
        entry -> Optional.of(entry.header()).filter(header -> header.getEndOffset() > floorOffset))
        .thenApply(floor -> floor.isEmpty()
            || !FutureTimestamps.ignoresAll(index.get(), floor.get().timeMillis(), minTimestamp));
  }

  private ArchiveStart getArchiveStart() {
    long logFirstOffset = archive.replica().getState().getFirstOffset();
    long offset = archive.findState().flatMap(state -> state.roots().stream().findFirst())
        .map(root -> root.range().firstOffset()).orElse(logFirstOffset);
    return new ArchiveStart(offset, offset > logFirstOffset);
  }

  private void searchArchive(Predicate<ArchiveRange> matches,
      Function<Entry, Optional<ReadResponse.TimestampFound>> searchEntry, EarlierMatchCheck earlierMatchCheck,
      Function<ReadResponse.TimestampFound, Response> createResponse, Responder responder, Runnable searchLocally) {
    ReplicaAccess replica = archive.replica();
    LogTail storedStart = replica.getRaft().getSegments().getFirstStart();
    long floorOffset = archive.getView().getReadableOffset();
    if (archive.findState().isEmpty() || storedStart.getEndOffset() <= floorOffset) {
      searchLocally.run();
      return;
    }
    // Set if a deleted subtree matches, which is then not read, or a record that precedes the archive.
    AtomicBoolean matchesBelowFloor = new AtomicBoolean();
    Predicate<ArchiveRange> selects = matches.and(range -> {
      boolean isDeleted = range.endOffset() <= floorOffset;
      matchesBelowFloor.compareAndSet(false, isDeleted && range.firstOffset() < floorOffset);
      return !isDeleted && !matchesBelowFloor.get() && range.firstIndex() <= storedStart.getIndex();
    });
    archive.runOnTree(tree -> tree.searchBlocks(selects, searchEntry).thenCompose(found -> found.isEmpty()
        ? CompletableFuture.completedFuture(found)
        : earlierMatchCheck.hasEarlierMatch(tree, found.get().offset()).thenApply(hasEarlierMatch -> {
          matchesBelowFloor.compareAndSet(false, hasEarlierMatch);
          return found;
        })),
        found -> {
          if (found.isEmpty() && !matchesBelowFloor.get()) {
            searchLocally.run();
            return;
          }
          long offset = matchesBelowFloor.get() ? floorOffset - 1 : found.orElseThrow().offset();
          Optional<Failure> failure = replica.getState().checkRead(offset, "");
          responder.respond(failure.isPresent() ? failure.get() : createResponse.apply(found.orElseThrow()));
        }, responder::respond);
  }

  private static Optional<ReadResponse.TimestampFound> searchRecords(Entry entry, long minTimestamp, long floorOffset) {
    if (entry.header().recordCount() == 0) {
      return Optional.empty();
    }
    ByteBuf batches = DataEntries.retainBatches(entry, entry.header().firstOffset());
    while (batches.isReadable()) {
      ByteBuf batch = batches.readSlice(RecordBatches.getSize(batches, batches.readerIndex()));
      if (ProducerHeader.readHeader(batch, 0).maxTimestamp() >= minTimestamp) {
        for (RecordCursor cursor = new RecordCursor(batch.nioBuffer()); cursor.advance();) {
          if (cursor.getTimestamp() >= minTimestamp && !(cursor.getOffset() < floorOffset
              && FutureTimestamps.isIgnored(cursor.getTimestamp(), entry.header().timeMillis(), minTimestamp))) {
            return Optional.of(new ReadResponse.TimestampFound(cursor.getOffset(), cursor.getTimestamp()));
          }
        }
      }
    }
    return Optional.empty();
  }
}
