package io.tidemark.simulation.runtime;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledHeapByteBuf;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/** Allocates heap buffers, lists those not yet released, and overwrites released ones to expose stale views. */
public final class TrackingAllocator extends AbstractByteBufAllocator {
  private static final boolean RECORDS_ALLOCATION_SITES = Boolean.getBoolean("tidemark.simulation.allocationSites");
  private static final byte RELEASED_BYTE = (byte) 0xDE;

  private final class TrackedBuffer extends UnpooledHeapByteBuf {
    private final long bufferId = nextBufferId++;

    TrackedBuffer(int initialCapacity, int maxCapacity) {
      super(TrackingAllocator.this, initialCapacity, maxCapacity);
    }

    @Override
    protected void freeArray(byte[] array) {
      Arrays.fill(array, RELEASED_BYTE);
    }

    @Override
    protected void deallocate() {
      liveBufferCount--;
      allocationSites.remove(bufferId);
      super.deallocate();
    }
  }

  private final Map<Long, Throwable> allocationSites = new LinkedHashMap<>();
  private long nextBufferId;
  private int liveBufferCount;

  public int getLiveBufferCount() {
    return liveBufferCount;
  }

  /** Returns where the oldest live buffer was allocated, if {@code -Dtidemark.simulation.allocationSites=true}. */
  public Optional<Throwable> findAllocationSite() {
    return allocationSites.values().stream().findFirst();
  }

  @Override
  public boolean isDirectBufferPooled() {
    return false;
  }

  @Override
  protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
    TrackedBuffer buffer = new TrackedBuffer(initialCapacity, maxCapacity);
    liveBufferCount++;
    if (RECORDS_ALLOCATION_SITES) {
      allocationSites.put(buffer.bufferId, new Throwable("allocation of " + initialCapacity + " bytes"));
    }
    return buffer;
  }

  @Override
  protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
    return newHeapBuffer(initialCapacity, maxCapacity);
  }
}
