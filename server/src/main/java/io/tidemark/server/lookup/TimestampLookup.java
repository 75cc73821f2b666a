package io.tidemark.server.lookup;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.consensus.RaftReplica;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.LogTail;
import io.tidemark.core.log.ReadTarget;
import io.tidemark.core.log.SegmentTable;
import io.tidemark.core.replica.Replica;
import io.tidemark.core.state.DataEntries;
import io.tidemark.core.state.LogTimes;
import io.tidemark.core.state.TimestampIndex;
import io.tidemark.core.watermark.LocalFloor;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.record.CodecUnavailableException;
import io.tidemark.protocol.record.ProducerHeader;
import io.tidemark.protocol.record.RecordBatches;
import io.tidemark.protocol.record.RecordCursor;
import io.tidemark.server.service.ReplicaContext;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the first record with a given timestamp or a later one: among the records that precede the
 * {@link TimestampIndex}, and then by that index. Stored records below the floor count too, and make the lookup fail,
 * unless they are {@link FutureTimestamps}.
 */
final class TimestampLookup {
  private static final int READ_BYTES = 256 << 10;
  /** After this time the scan yields the loop, since a small entry may take seconds to decompress. */
  private static final long TIME_SLICE_NANOS = 1_000_000;
  private static final long YIELD_NANOS = 100_000;

  private final ReplicaContext context;
  private final Replica replica;
  private final RaftReplica raft;
  private final UnindexedTimestamps unindexed;
  private final ScannedRanges scannedRanges;
  private final long minTimestamp;
  private final Consumer<Response> onResponse;
  private final long endOffset;
  private final long firstIndexedOffset;
  private long nextOffset;
  /** Whether the lookup has passed a future timestamp, behind which the index locates nothing. */
  private boolean hasIgnoredRecord;

  TimestampLookup(ReplicaContext context, UnindexedTimestamps unindexed, ScannedRanges scannedRanges, long minTimestamp,
      Consumer<Response> onResponse) {
    this.context = context;
    this.unindexed = unindexed;
    this.scannedRanges = scannedRanges;
    this.minTimestamp = minTimestamp;
    this.onResponse = onResponse;
    replica = context.replica();
    raft = replica.getRaft();
    endOffset = raft.getWatermarks().getVisible().getOffset();
    firstIndexedOffset = getIndex().map(TimestampIndex::getFirstOffset).orElse(endOffset);
  }

  /** Runs {@code task} in a later iteration of the replica's event loop. */
  static void scheduleSlice(ReplicaContext context, Runnable task) {
    context.eventLoop().schedule(YIELD_NANOS, () -> context.guardedExecutor().execute(task));
  }

  void start() {
    long unknownEndOffset = getUnknownEndOffset();
    long unknownEndMillis = unknownEndOffset < unindexed.getStart().getEndOffset()
        ? getIndex().orElseThrow().getFirstTimeMillis()
        : unindexed.getStart().timeMillis();
    if (unknownEndOffset > context.descriptor().firstOffset() && minTimestamp <= unknownEndMillis) {
      failAtOffset(unknownEndOffset - 1);
      return;
    }
    nextOffset = unindexed.findScanStart(minTimestamp);
    scanRecords(firstIndexedOffset, this::searchIndex);
  }

  /**
   * Returns the end of the records that were deleted without being indexed or decoded. They are taken to match if their
   * append time does, or if the record after them does.
   */
  private long getUnknownEndOffset() {
    return Math.min(unindexed.getStart().getEndOffset(), firstIndexedOffset);
  }

  private Optional<TimestampIndex> getIndex() {
    return replica.getTimes().map(LogTimes::timestamps);
  }

  private void searchIndex() {
    Optional<TimestampIndex> index = getIndex().filter(found -> found.getMaxTimestamp() >= minTimestamp);
    if (index.isEmpty()) {
      onResponse.accept(ReadResponse.TimestampFound.NONE);
      return;
    }
    OptionalLong scanStart = index.get().findScanStart(minTimestamp);
    bisectCheckpoints(scanStart.isPresent() ? List.of() : List.copyOf(raft.getSegments().getStarts()),
        scanStart.orElse(firstIndexedOffset));
  }

  /** No indexed record below {@code fromOffset} matches. The checkpoints at {@code starts} may raise that bound. */
  private void bisectCheckpoints(List<LogTail> starts, long fromOffset) {
    if (starts.isEmpty()) {
      nextOffset = fromOffset;
      skipDeletedRecords(() -> scanRecords(endOffset, () -> onResponse.accept(ReadResponse.TimestampFound.NONE)));
      return;
    }
    int middle = starts.size() / 2;
    LogTail start = starts.get(middle);
    context.store().readCheckpoint(start.getIndex(), checkpoint -> {
      if (checkpoint.isEmpty()) {
        if (start.getIndex() <= raft.getSegments().getFirstStart().getIndex()) {
          onResponse.accept(replica.createUnavailableFailure());
        } else {
          bisectCheckpoints(starts.stream().filter(other -> !other.equals(start)).toList(), fromOffset);
        }
        return;
      }
      Optional<TimestampIndex> index = LogTimes.decodeCheckpoint(checkpoint.get()).map(LogTimes::timestamps);
      if (index.isEmpty() || index.get().getMaxTimestamp() < minTimestamp) {
        bisectCheckpoints(starts.subList(middle + 1, starts.size()), Math.max(fromOffset, start.getEndOffset()));
      } else {
        OptionalLong scanStart = index.get().findScanStart(minTimestamp);
        bisectCheckpoints(starts.subList(0, scanStart.isPresent() ? 0 : middle), scanStart.orElse(fromOffset));
      }
    });
  }

  /** Moves {@link #nextOffset} to the stored records if the deleted ones match by a future timestamp. */
  private void skipDeletedRecords(Runnable onDone) {
    LogTail start = raft.getSegments().getFirstStart();
    if (nextOffset >= start.getEndOffset()) {
      onDone.run();
      return;
    }
    context.store().readCheckpoint(start.getIndex(), checkpoint -> {
      if (checkpoint.flatMap(LogTimes::decodeCheckpoint).filter(times -> FutureTimestamps
          .ignoresAll(times.timestamps(), start.timeMillis(), minTimestamp)).isPresent()) {
        hasIgnoredRecord = true;
        nextOffset = start.getEndOffset();
      }
      onDone.run();
    });
  }

  private void scanRecords(long toOffset, Runnable onNoMatch) {
    if (hasIgnoredRecord) {
      nextOffset = scannedRanges.skipOlderRecords(nextOffset, minTimestamp);
    }
    if (nextOffset >= toOffset) {
      onNoMatch.run();
    } else if (nextOffset < LocalFloor.of(raft.getSegments()).offset()) {
      failAtOffset(nextOffset);
    } else {
      raft.readVisibleEntries(new ReadTarget(ReadTarget.Key.OFFSET, nextOffset), READ_BYTES, entries -> {
        switch (entries.isEmpty() ? replica.createUnavailableFailure() : searchEntries(entries, toOffset)) {
          case null -> scheduleSlice(context, () -> scanRecords(toOffset, onNoMatch));
          case ReadResponse.TimestampFound found -> respondWithRecord(found);
          case Response failure -> onResponse.accept(failure);
        }
      });
    }
  }

  /** Advances {@link #nextOffset} for one time slice. Returns the matching record, a failure, or null. */
  private @Nullable Response searchEntries(List<Entry> entries, long toOffset) {
    long startNanos = context.eventLoop().getNanoTime();
    for (Entry entry : entries) {
      if (entry.header().getEndOffset() <= nextOffset || nextOffset >= toOffset) {
        continue;
      }
      SegmentTable segments = raft.getSegments();
      unindexed.addSegmentStart(segments.getStarts().get(segments.findSegment(nextOffset)).getEndOffset());
      ByteBuf batches = DataEntries.retainBatches(entry, nextOffset);
      try {
        while (batches.isReadable()) {
          Response found = searchBatch(batches.readSlice(RecordBatches.getSize(batches, batches.readerIndex())),
              entry.header().timeMillis());
          if (found != null || context.eventLoop().getNanoTime() - startNanos > TIME_SLICE_NANOS) {
            return found;
          }
        }
      } catch (CodecUnavailableException e) {
        return Failure.createCodecRefusal(e);
      } catch (MalformedDataException e) {
        return Failure.of(ErrorCode.CORRUPT_DATA,
            "cannot decode the batch at offset " + nextOffset + ": " + e.getMessage());
      } finally {
        batches.release();
      }
    }
    return null;
  }

  private @Nullable Response searchBatch(ByteBuf batch, long appendMillis) {
    boolean isIndexed = nextOffset >= firstIndexedOffset;
    Response found = null;
    long maxTimestamp = isIndexed ? ProducerHeader.readHeader(batch, 0).maxTimestamp() : Long.MIN_VALUE;
    if (!isIndexed || maxTimestamp >= minTimestamp) {
      for (RecordCursor cursor = new RecordCursor(batch.nioBuffer()); cursor.advance();) {
        maxTimestamp = Math.max(maxTimestamp, cursor.getTimestamp());
        if (cursor.getOffset() < raft.getWatermarks().getFloor().offset()
            && FutureTimestamps.isIgnored(cursor.getTimestamp(), appendMillis, minTimestamp)) {
          hasIgnoredRecord = true;
        } else if (found == null && cursor.getTimestamp() >= minTimestamp) {
          found = new ReadResponse.TimestampFound(cursor.getOffset(), cursor.getTimestamp());
        }
      }
      if (!isIndexed) {
        unindexed.addBatch(batch, maxTimestamp);
      }
    }
    nextOffset = RecordBatches.getEndOffset(batch, 0);
    if (hasIgnoredRecord) {
      scannedRanges.addBatch(RecordBatches.getBaseOffset(batch, 0), nextOffset, maxTimestamp, batch.readableBytes());
    }
    return found;
  }

  private void respondWithRecord(ReadResponse.TimestampFound found) {
    long offset = found.offset();
    boolean followsUnknown = offset == getUnknownEndOffset() && offset > context.descriptor().firstOffset();
    Optional<Failure> failure = replica.getRetention().checkRead(followsUnknown ? offset - 1 : offset, "");
    onResponse.accept(failure.isPresent() ? failure.get() : found);
  }

  /** The record at {@code offset} is deleted. This replica may not have applied the cut yet. */
  private void failAtOffset(long offset) {
    onResponse.accept(replica.getRetention().checkRead(offset, "").orElseGet(replica::createUnavailableFailure));
  }
}
