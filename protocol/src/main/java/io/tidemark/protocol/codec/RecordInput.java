package io.tidemark.protocol.codec;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/** The unread components of a record that ends at {@code endIndex} of {@code buffer}. */
record RecordInput(ByteBuf buffer, int endIndex) {
  boolean hasComponent() {
    return buffer.readerIndex() < endIndex;
  }

  /** Returns the bytes of the next component. If it is absent, they decode to the zero or empty value of every type. */
  ByteBuf selectSource() {
    return hasComponent() ? buffer : Unpooled.wrappedBuffer(new byte[Long.BYTES]);
  }
}
