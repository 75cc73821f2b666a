package io.tidemark.server.read;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.record.RecordBatches;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Lets the filters of one source share the decompression of recent batches. The results are weakly reachable, so they
 * need no budget. Thread-safe.
 */
final class DecompressedBatches {
  private static final int SLOT_COUNT = 1021;

  private static final class Slot {
    long baseOffset = -1;
    WeakReference<byte[]> result = new WeakReference<>(null);
  }

  private final Map<Long, Slot> slots = new ConcurrentHashMap<>();

  /** Returns the uncompressed form of a committed batch, which its base offset identifies. */
  ByteBuffer decompressBatch(ByteBuf batch) {
    long baseOffset = RecordBatches.getBaseOffset(batch, batch.readerIndex());
    Slot slot = slots.computeIfAbsent(baseOffset % SLOT_COUNT, _ -> new Slot());
    synchronized (slot) {
      byte[] result = slot.baseOffset == baseOffset ? slot.result.get() : null;
      if (result == null) {
        result = RecordBatches.decompressBatch(batch);
        slot.baseOffset = baseOffset;
        slot.result = new WeakReference<>(result);
      }
      return ByteBuffer.wrap(result);
    }
  }
}
