package io.tidemark.server.archive;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.LogTail;
import io.tidemark.core.state.DataEntries;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.ArchiveRange;
import io.tidemark.protocol.record.ProducerHeader;
import io.tidemark.protocol.record.RecordBatches;
import io.tidemark.protocol.record.RecordCursor;
import io.tidemark.server.runtime.Responder;
import io.tidemark.server.service.ReplicaAccess;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Answers the lookups by time whose result is below a replica's segments, and passes the others on. A lookup reads one
 * node per level and one block, and nothing if no archived record matches.
 */
public record ArchiveLookups(ArchiveAccess archive) {
  /** Responds with the first offset that was appended at or after {@code timeMillis}. */
  public void findOffset(long timeMillis, Responder responder, Runnable searchLocally) {
    LogTail storedStart = archive.replica().getRaft().getSegments().getFirstStart();
    if (timeMillis > storedStart.timeMillis()) {
      searchLocally.run();
      return;
    }
    searchArchive(range -> range.maxTimeMillis() >= timeMillis,
        entry -> Optional.of(new ReadResponse.TimestampFound(entry.header().firstOffset(), entry.header().timeMillis()))
            .filter(found -> found.timestamp() >= timeMillis),
        found -> new ReadResponse.OffsetFound(found.offset()), responder, searchLocally);
  }

  /** Responds with the first record whose timestamp is at least {@code minTimestamp}. */
  public void findRecord(long minTimestamp, Responder responder, Runnable searchLocally) {
    searchArchive(range -> minTimestamp >= 0 && range.maxTimestamp() >= minTimestamp,
        entry -> searchRecords(entry, minTimestamp), found -> found, responder, searchLocally);
  }

  private void searchArchive(Predicate<ArchiveRange> matches,
      Function<Entry, Optional<ReadResponse.TimestampFound>> searchEntry,
      Function<ReadResponse.TimestampFound, Response> createResponse, Responder responder, Runnable searchLocally) {
    ReplicaAccess replica = archive.replica();
    LogTail storedStart = replica.getRaft().getSegments().getFirstStart();
    long floorOffset = replica.getState().getFloor().offset();
    if (archive.findState().isEmpty() || storedStart.getEndOffset() <= floorOffset) {
      searchLocally.run();
      return;
    }
    // Set if a deleted subtree matches, which is then not read.
    AtomicBoolean matchesBelowFloor = new AtomicBoolean();
    boolean isCut = floorOffset > replica.getState().getFirstOffset();
    long firstArchivedOffset = archive.findState().orElseThrow().roots().stream()
        .mapToLong(root -> root.range().firstOffset()).findFirst().orElse(floorOffset);
    Predicate<ArchiveRange> selects = matches.and(range -> {
      boolean isDeleted = range.endOffset() <= floorOffset;
      matchesBelowFloor.compareAndSet(false, isDeleted && range.firstOffset() < floorOffset);
      return !isDeleted && !matchesBelowFloor.get() && range.firstIndex() <= storedStart.getIndex();
    });
    archive.runOnTree(tree -> tree.findBlock(selects)
        .thenCompose(block -> block.map(tree::readBlock).orElseGet(() -> CompletableFuture.completedFuture(List.of())))
        .thenApply(entries -> entries.stream().flatMap(entry -> searchEntry.apply(entry).stream()).findFirst()),
        found -> {
          if (found.isEmpty() && !matchesBelowFloor.get()) {
            searchLocally.run();
            return;
          }
          // Records that were cut before the archive began may match as well as its first one.
          long offset = found.map(ReadResponse.TimestampFound::offset)
              .filter(first -> !isCut || first > firstArchivedOffset).orElse(floorOffset - 1);
          Optional<Failure> failure = replica.getState().checkRead(offset, "");
          responder.respond(failure.isPresent() ? failure.get() : createResponse.apply(found.orElseThrow()));
        }, responder::respond);
  }

  private static Optional<ReadResponse.TimestampFound> searchRecords(Entry entry, long minTimestamp) {
    if (entry.header().recordCount() == 0) {
      return Optional.empty();
    }
    ByteBuf batches = DataEntries.retainBatches(entry, entry.header().firstOffset());
    while (batches.isReadable()) {
      ByteBuf batch = batches.readSlice(RecordBatches.getSize(batches, batches.readerIndex()));
      if (ProducerHeader.readHeader(batch, 0).maxTimestamp() >= minTimestamp) {
        for (RecordCursor cursor = new RecordCursor(batch.nioBuffer()); cursor.advance();) {
          if (cursor.getTimestamp() >= minTimestamp) {
            return Optional.of(new ReadResponse.TimestampFound(cursor.getOffset(), cursor.getTimestamp()));
          }
        }
      }
    }
    return Optional.empty();
  }
}
