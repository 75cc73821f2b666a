package io.tidemark.server.proxy;

import io.netty.buffer.ByteBuf;
import java.util.Objects;

/** Prepares received records for a cache, whose budget counts only their readable bytes. */
final class OwnedBuffers {
  private OwnedBuffers() {}

  /** Returns a new reference to the bytes of {@code batches}. A slice would keep the socket's whole read buffer. */
  static ByteBuf retainOrCopy(ByteBuf batches) {
    int sizeBytes = batches.readableBytes();
    // A large frame has its own buffer, which a copy would double for a moment.
    return Objects.requireNonNullElse(batches.unwrap(), batches).capacity() - sizeBytes <= sizeBytes >> 12
        ? batches.retain()
        : batches.alloc().directBuffer(sizeBytes, sizeBytes).writeBytes(batches, batches.readerIndex(), sizeBytes);
  }
}
