package io.tidemark.server.proxy;

import io.netty.buffer.ByteBuf;

/** Prepares received records for a cache, whose budget counts only their readable bytes. */
final class OwnedBuffers {
  private OwnedBuffers() {}

  /** Returns a new reference to the bytes of {@code batches}. A slice would keep the socket's whole read buffer. */
  static ByteBuf retainOrCopy(ByteBuf batches) {
    int sizeBytes = batches.readableBytes();
    return batches.unwrap() == null && batches.capacity() == sizeBytes
        ? batches.retain()
        : batches.alloc().directBuffer(sizeBytes, sizeBytes).writeBytes(batches, batches.readerIndex(), sizeBytes);
  }
}
