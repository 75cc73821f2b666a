package io.tidemark.transport.netty;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;

/** An allocator without pooling or caches, whose allocated bytes are zero exactly when no buffer has leaked. */
final class TrackingAllocator extends AbstractByteBufAllocator {
  private final UnpooledByteBufAllocator delegate = new UnpooledByteBufAllocator(true, true);

  TrackingAllocator() {
    super(true);
  }

  long getAllocatedBytes() {
    return delegate.metric().usedDirectMemory() + delegate.metric().usedHeapMemory();
  }

  /** Claims to be pooled, because Netty otherwise bypasses the allocator when it copies a heap buffer. */
  @Override
  public boolean isDirectBufferPooled() {
    return true;
  }

  @Override
  protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
    return delegate.heapBuffer(initialCapacity, maxCapacity);
  }

  @Override
  protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
    return delegate.directBuffer(initialCapacity, maxCapacity);
  }
}
