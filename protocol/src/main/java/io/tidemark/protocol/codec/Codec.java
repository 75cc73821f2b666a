package io.tidemark.protocol.codec;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.MalformedDataException;

/**
 * Encodes values of one type. Codecs are derived from Java types, so that a record's declaration is its schema.
 *
 * <p>
 * Supported are {@code boolean}, {@code int}, {@code long}, {@code byte[]}, strings, enums, lists, maps, optionals,
 * records, and sealed interfaces of records that carry a {@link WireTag}. Nothing may be null. A record is preceded by
 * its length, so a later version may add components at the end: a reader skips those that it does not know, and gives
 * absent ones a zero or empty value.
 */
public interface Codec<T> {
  /** Returns the codec of a record or sealed interface. */
  @SuppressWarnings("unchecked")
  static <T> Codec<T> of(Class<T> type) {
    return (Codec<T>) ValueCodecs.findCodec(type);
  }

  /** Appends {@code value} to {@code output}. */
  void write(ByteBuf output, T value);

  /** Consumes one value. Use {@link #decode(ByteBuf)} for a uniform exception on bad input. */
  T read(ByteBuf input);

  /** Returns the encoding of {@code value}. */
  default byte[] encode(T value) {
    ByteBuf output = Unpooled.buffer();
    try {
      write(output, value);
      return ByteBufUtil.getBytes(output);
    } finally {
      output.release();
    }
  }

  /** Decodes {@code bytes}, or throws {@link MalformedDataException}. */
  default T decode(byte[] bytes) {
    return decode(Unpooled.wrappedBuffer(bytes));
  }

  /** Consumes all readable bytes of {@code input} as one value, or throws {@link MalformedDataException}. */
  default T decode(ByteBuf input) {
    try {
      T value = read(input);
      if (input.isReadable()) {
        throw new MalformedDataException(input.readableBytes() + " unexpected bytes follow the value");
      }
      return value;
    } catch (IndexOutOfBoundsException e) {
      throw new MalformedDataException("the encoded value is truncated", e);
    }
  }
}
