package io.tidemark.core.condition;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.consensus.RaftReplica;
import io.tidemark.core.consensus.ReplicaEvent;
import io.tidemark.core.consensus.ReplicaHost;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.EntryType;
import io.tidemark.core.log.ReadTarget;
import io.tidemark.core.state.DataEntries;
import io.tidemark.core.watermark.LocalFloor;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.protocol.record.CodecUnavailableException;
import io.tidemark.protocol.record.KeyHashes;
import io.tidemark.protocol.record.RecordBatches;
import io.tidemark.protocol.record.RecordCursor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Extends a {@link KeyTable} backward from the log, as far as conditions ask. It loads one generation at a time, each
 * twice as large as the last, in steps that are short enough for the event loop.
 */
final class KeyLoader {
  /** Older conditions are refused at once. */
  private static final long MAX_RECORD_COUNT = 1 << 20;
  private static final long MAX_DECODED_BYTES = 1 << 30;
  private static final int STEP_BYTES = 1 << 20;

  private final KeyTable table;
  private final RaftReplica raft;
  private final ReplicaHost host;
  /** Rises above a batch that this node cannot decode. */
  private long minOffset;
  private long requestedOffset = Long.MAX_VALUE;
  private int nextCapacity = KeyGeneration.MIN_CAPACITY;
  private long decodedBytes;
  /** Has the keys below {@code nextOffset}, and is complete at {@code endOffset}. */
  private @Nullable KeyGeneration generation;
  private long nextOffset;
  /** The start of the table, unless that has dropped a generation. */
  private long endOffset;
  private boolean isReading;
  private boolean isClosed;

  /** No key is loaded below {@code denseStartOffset}, the end of the last lost range. */
  KeyLoader(KeyTable table, RaftReplica raft, ReplicaHost host, long denseStartOffset) {
    this.table = table;
    this.raft = raft;
    this.host = host;
    endOffset = table.getStartOffset();
    minOffset = Math.max(denseStartOffset, endOffset - MAX_RECORD_COUNT);
  }

  /** Asks for the keys from {@code offset}. Returns whether the table lacks them now and may have them later. */
  boolean requestKeys(long offset) {
    if (!canLoad(offset)) {
      return false;
    }
    boolean isIdle = !canLoad(requestedOffset);
    requestedOffset = isIdle ? offset : Math.min(requestedOffset, offset);
    if (isIdle) {
      loadStep();
    }
    return canLoad(offset);
  }

  /** Continues with the requested keys, if there are any. */
  void loadStep() {
    long limitBytes = decodedBytes + STEP_BYTES;
    long previousBytes = -1;
    while (!isReading && canLoad(requestedOffset) && previousBytes < decodedBytes && decodedBytes < limitBytes) {
      if (generation == null || nextOffset < getLowestOffset()) {
        nextOffset = Math.max(getLowestOffset(), endOffset - nextCapacity);
        generation = new KeyGeneration(nextOffset, (int) (endOffset - nextOffset));
      }
      KeyGeneration target = generation;
      previousBytes = decodedBytes;
      isReading = true;
      raft.readVisibleEntries(new ReadTarget(ReadTarget.Key.OFFSET, nextOffset), STEP_BYTES, entries -> {
        isReading = false;
        if (canLoad(requestedOffset)) {
          addEntries(entries, target, limitBytes);
        }
      });
    }
  }

  void close() {
    isClosed = true;
  }

  private boolean canLoad(long offset) {
    return offset < endOffset && !isClosed && table.getStartOffset() == endOffset && offset >= getLowestOffset()
        && decodedBytes < MAX_DECODED_BYTES && table.hasRoom(1);
  }

  private long getLowestOffset() {
    return Math.max(minOffset, LocalFloor.of(raft.getSegments()).offset());
  }

  private void addEntries(List<Entry> entries, KeyGeneration target, long limitBytes) {
    for (Entry entry : entries) {
      if (entry.header().type() == EntryType.DATA && entry.header().getEndOffset() > nextOffset) {
        ByteBuf batches = DataEntries.retainBatches(entry, nextOffset);
        try {
          while (batches.isReadable() && nextOffset < endOffset && decodedBytes < limitBytes) {
            host.requestDrain();
            if (!tryAddBatch(batches.readSlice(RecordBatches.getSize(batches, batches.readerIndex())), target)) {
              return;
            }
          }
        } finally {
          batches.release();
        }
      }
    }
    if (nextOffset == endOffset) {
      table.addOldestGeneration(target);
      endOffset = target.getStartOffset();
      generation = null;
      nextCapacity = Math.min(2 * nextCapacity, KeyGeneration.MAX_CAPACITY);
    }
  }

  /** Returns false if the batch cannot be decoded. Conditions that need its keys are then refused as too old. */
  private boolean tryAddBatch(ByteBuf batch, KeyGeneration target) {
    try {
      addBatch(batch, target);
      return true;
    } catch (CodecUnavailableException | MalformedDataException e) {
      minOffset = Math.max(minOffset, RecordBatches.getEndOffset(batch, 0));
      generation = null;
      host.reportEvent(ReplicaEvent.KEY_LOAD_FAILED,
          "key conditions below offset " + minOffset + " are refused: " + e.getMessage());
      return false;
    }
  }

  private void addBatch(ByteBuf batch, KeyGeneration target) {
    for (RecordCursor cursor = new RecordCursor(batch.nioBuffer()); cursor.advance();) {
      decodedBytes += cursor.getContentBytes() + Long.BYTES;
      if (cursor.getOffset() == nextOffset && nextOffset < endOffset) {
        long hash = KeyHashes.computeHash(cursor);
        if (hash != KeyHashes.NO_KEY) {
          target.addKey(hash, nextOffset);
        }
        nextOffset++;
      }
    }
  }
}
