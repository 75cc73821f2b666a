package io.tidemark.kafka.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Encodes one response frame. Record batches are referenced and not copied. */
public final class ResponseWriter {
  private static final int INITIAL_BYTES = 256;

  /** Record batches that belong at {@code index} of the encoded fields. */
  private record Insertion(int index, List<ByteBuf> batches) {}

  private final int version;
  private final int throttleMillis;
  private final ByteBuf fields;
  private final List<Insertion> insertions = new ArrayList<>(0);
  private int insertedBytes;

  private ResponseWriter(Request request, int throttleMillis, ByteBufAllocator allocator) {
    this.throttleMillis = throttleMillis;
    version = request.getVersion();
    fields = allocator.directBuffer(INITIAL_BYTES).writeInt(0).writeInt(request.getCorrelationId());
  }

  /** Returns the buffers of the frame, with one reference to each. */
  public static List<ByteBuf> encodeResponse(Request request, Reply reply, int throttleMillis,
      ByteBufAllocator allocator) {
    ResponseWriter output = new ResponseWriter(request, throttleMillis, allocator);
    reply.writeTo(output);
    return output.finishFrame();
  }

  /** Returns whether the response has the fields that were added in {@code firstVersion}. */
  public boolean hasVersion(int firstVersion) {
    return version >= firstVersion;
  }

  /** Writes the throttle time, which the response has from {@code firstVersion} on. */
  public ResponseWriter writeThrottleTime(int firstVersion) {
    return writeIntSince(firstVersion, throttleMillis);
  }

  public ResponseWriter writeError(KafkaError error) {
    return writeShort(error.getCode());
  }

  public ResponseWriter writeByte(int value) {
    fields.writeByte(value);
    return this;
  }

  public ResponseWriter writeShort(int value) {
    fields.writeShort(value);
    return this;
  }

  public ResponseWriter writeInt(int value) {
    fields.writeInt(value);
    return this;
  }

  public ResponseWriter writeIntSince(int firstVersion, int value) {
    return hasVersion(firstVersion) ? writeInt(value) : this;
  }

  public ResponseWriter writeLong(long value) {
    fields.writeLong(value);
    return this;
  }

  public ResponseWriter writeLongSince(int firstVersion, long value) {
    return hasVersion(firstVersion) ? writeLong(value) : this;
  }

  /** Writes at most 32,767 bytes: a name that was not valid UTF-8 has grown in decoding. */
  public ResponseWriter writeString(@Nullable String text) {
    if (text == null) {
      return writeShort(-1);
    }
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    int length = Math.min(bytes.length, Short.MAX_VALUE);
    fields.writeShort(length).writeBytes(bytes, 0, length);
    return this;
  }

  /** Writes a compact string of fewer than 127 bytes, whose length takes one byte. */
  public ResponseWriter writeShortCompactString(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    fields.writeByte(Objects.checkIndex(bytes.length, Byte.MAX_VALUE) + 1).writeBytes(bytes);
    return this;
  }

  public ResponseWriter writeStringSince(int firstVersion, @Nullable String text) {
    return hasVersion(firstVersion) ? writeString(text) : this;
  }

  public ResponseWriter writeBytes(byte[] bytes) {
    fields.writeInt(bytes.length).writeBytes(bytes);
    return this;
  }

  /** Takes over one reference to each buffer. */
  public ResponseWriter writeRecords(List<ByteBuf> batches) {
    int size = 0;
    for (ByteBuf buffer : batches) {
      size += buffer.readableBytes();
    }
    fields.writeInt(size);
    if (!batches.isEmpty()) {
      insertions.add(new Insertion(fields.writerIndex(), batches));
      insertedBytes += size;
    }
    return this;
  }

  public <T> ResponseWriter writeArray(Collection<T> elements, Consumer<T> writeElement) {
    fields.writeInt(elements.size());
    elements.forEach(writeElement);
    return this;
  }

  /** Writes an array of topics that each have an array of partitions; {@code writeValue} follows each index. */
  public <T> ResponseWriter writePartitions(List<Partition<T>> partitions, Consumer<T> writeValue) {
    Map<String, List<Partition<T>>> topics =
        partitions.stream().collect(Collectors.groupingBy(Partition::topic, LinkedHashMap::new, Collectors.toList()));
    return writeArray(topics.entrySet(),
        topic -> writeString(topic.getKey()).writeArray(topic.getValue(), partition -> {
          writeInt(partition.index());
          writeValue.accept(partition.value());
        }));
  }

  private List<ByteBuf> finishFrame() {
    fields.setInt(0, fields.readableBytes() - Integer.BYTES + insertedBytes);
    if (insertions.isEmpty()) {
      return List.of(fields);
    }
    List<ByteBuf> buffers = new ArrayList<>();
    for (Insertion insertion : insertions) {
      buffers.add(fields.readSlice(insertion.index() - fields.readerIndex()).retain());
      buffers.addAll(insertion.batches());
    }
    if (fields.isReadable()) {
      buffers.add(fields);
    } else {
      fields.release();
    }
    return buffers;
  }
}
