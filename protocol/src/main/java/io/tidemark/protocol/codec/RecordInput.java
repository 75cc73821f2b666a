package io.tidemark.protocol.codec;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/** The encoded components of one record, which end at {@code endIndex} of {@code buffer}. */
record RecordInput(ByteBuf buffer, int endIndex) {
  /** Returns the buffer for the next component. Zero bytes decode to the zero or empty value of an absent one. */
  ByteBuf selectSource() {
    return buffer.readerIndex() < endIndex ? buffer : Unpooled.wrappedBuffer(new byte[Long.BYTES]);
  }
}
