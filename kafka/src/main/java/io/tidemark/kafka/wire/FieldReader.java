package io.tidemark.kafka.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.MalformedDataException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads Kafka's primitive types. Every method throws {@link MalformedDataException} on invalid input. */
public class FieldReader {
  /** Decoded elements take many times their encoded size, and many of them start a native request. */
  private static final int MAX_ELEMENT_COUNT = 32_768;

  private final ByteBuf buffer;
  private int elementCount;

  public FieldReader(ByteBuf buffer) {
    this.buffer = buffer;
  }

  public final byte readByte() {
    return requireBytes(Byte.BYTES).readByte();
  }

  public final short readShort() {
    return requireBytes(Short.BYTES).readShort();
  }

  public final int readInt() {
    return requireBytes(Integer.BYTES).readInt();
  }

  public final long readLong() {
    return requireBytes(Long.BYTES).readLong();
  }

  public final void skipBytes(int length) {
    requireBytes(length).skipBytes(length);
  }

  /** Reads a string, and returns the empty string for null. */
  public final String readString() {
    return Objects.requireNonNullElse(readNullableString(), "");
  }

  public final @Nullable String readNullableString() {
    int length = readShort();
    return length == -1 ? null : requireBytes(length).readCharSequence(length, StandardCharsets.UTF_8).toString();
  }

  /** Returns an unretained view of a bytes field; null counts as empty. */
  public final ByteBuf readSlice() {
    int length = readInt();
    return length == -1 ? Unpooled.EMPTY_BUFFER : requireBytes(length).readSlice(length);
  }

  public final byte[] readBytes() {
    return ByteBufUtil.getBytes(readSlice());
  }

  /** Reads an array; null counts as empty. */
  public final <T> List<T> readArray(Supplier<T> readElement) {
    return Objects.requireNonNullElse(readNullableArray(readElement), List.of());
  }

  public final <T> @Nullable List<T> readNullableArray(Supplier<T> readElement) {
    int length = readInt();
    if (length == -1) {
      return null;
    }
    if (length < 0 || length > MAX_ELEMENT_COUNT - elementCount) {
      throw new MalformedDataException("array length " + length + " is negative, or takes the Kafka request past "
          + MAX_ELEMENT_COUNT + " elements");
    }
    elementCount += length;
    List<T> elements = new ArrayList<>();
    while (elements.size() < length) {
      elements.add(readElement.get());
    }
    return elements;
  }

  /** Reads an array of topics that each have an array of partitions; {@code readValue} follows each index. */
  public final <T> List<Partition<T>> readPartitions(Supplier<T> readValue) {
    return Objects.requireNonNullElse(readNullablePartitions(readValue), List.of());
  }

  public final <T> @Nullable List<Partition<T>> readNullablePartitions(Supplier<T> readValue) {
    List<Partition<T>> partitions = new ArrayList<>();
    List<Boolean> topics = readNullableArray(() -> {
      String topic = readString();
      return partitions.addAll(readArray(() -> new Partition<>(topic, readInt(), readValue.get())));
    });
    return topics == null ? null : partitions;
  }

  private ByteBuf requireBytes(int length) {
    if (length < 0 || length > buffer.readableBytes()) {
      throw new MalformedDataException(
          "a field of " + length + " bytes does not fit the remaining " + buffer.readableBytes()
              + " of a Kafka request");
    }
    return buffer;
  }
}
