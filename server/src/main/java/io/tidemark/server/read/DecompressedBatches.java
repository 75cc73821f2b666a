package io.tidemark.server.read;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.record.RecordBatches;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Lets the filters of one source share the decompression of recent batches. The results are weakly reachable, so they
 * need no budget. Thread-safe.
 */
final class DecompressedBatches {
  private static final int SLOT_COUNT = 1021;
  private static final int MAX_SMALL_BYTES = 1 << 20;

  private static final class Slot {
    long baseOffset = -1;
    WeakReference<byte[]> result = new WeakReference<>(null);
  }

  private final Map<Long, Slot> slots = new ConcurrentHashMap<>();

  /**
   * Returns the uncompressed form of a committed batch, which its base offset identifies. Unless {@code mayBeLarge},
   * it returns null for one above {@link #MAX_SMALL_BYTES}.
   */
  @Nullable
  ByteBuffer decompressBatch(ByteBuf batch, boolean mayBeLarge) {
    long baseOffset = RecordBatches.getBaseOffset(batch, batch.readerIndex());
    Slot slot = slots.computeIfAbsent(baseOffset % SLOT_COUNT, _ -> new Slot());
    synchronized (slot) {
      byte[] result = slot.baseOffset == baseOffset ? slot.result.get() : null;
      if (result == null) {
        result = mayBeLarge ? RecordBatches.decompressBatch(batch)
            : RecordBatches.tryDecompressBatch(batch, MAX_SMALL_BYTES).orElse(null);
        slot.baseOffset = baseOffset;
        slot.result = new WeakReference<>(result);
      }
      return result == null || result.length > MAX_SMALL_BYTES && !mayBeLarge ? null : ByteBuffer.wrap(result);
    }
  }
}
