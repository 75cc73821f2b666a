package io.tidemark.core.log;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.Checksums;
import io.tidemark.protocol.MalformedDataException;
import java.util.ArrayList;
import java.util.List;

/**
 * An immutable entry. {@code frame} holds header and payload from index 0 and is reference-counted: whoever keeps an
 * entry beyond the call that supplied it retains it. Threads share a frame, so nobody moves its indexes.
 */
public record Entry(EntryHeader header, ByteBuf frame) {
  /** Creates an entry from a frame whose payload is written after room for the header; takes over the reference. */
  public static Entry seal(EntryHeader header, ByteBuf frame) {
    header.write(frame);
    return new Entry(header, frame);
  }

  /**
   * Decodes and verifies the frame at {@code start}. The result shares {@code buffer} and does not retain it.
   *
   * @throws MalformedDataException if the frame is truncated or damaged
   */
  public static Entry read(ByteBuf buffer, int start) {
    EntryHeader header = EntryHeader.read(buffer, start);
    if (buffer.writerIndex() - start < header.getFrameBytes()
        || Checksums.computeCrc(buffer, start + EntryHeader.BYTES, header.payloadBytes()) != buffer
            .getInt(start + EntryHeader.PAYLOAD_CRC_INDEX)) {
      throw new MalformedDataException("entry " + header.index() + " is truncated or its checksum does not match");
    }
    return new Entry(header, buffer.slice(start, header.getFrameBytes()));
  }

  /** Applies {@link #read} to all readable bytes of {@code buffer}. */
  public static List<Entry> readAll(ByteBuf buffer) {
    List<Entry> entries = new ArrayList<>();
    for (int start = buffer.readerIndex(); start < buffer.writerIndex(); start += entries.getLast().getSize()) {
      entries.add(read(buffer, start));
    }
    return entries;
  }

  /** Applies {@link #retainFrame} to each entry. */
  public static List<ByteBuf> retainFrames(List<Entry> entries) {
    List<ByteBuf> frames = new ArrayList<>(entries.size());
    for (Entry entry : entries) {
      frames.add(entry.retainFrame());
    }
    return frames;
  }

  /** Returns the total size of the frames. */
  public static long sumSizes(List<Entry> entries) {
    long sizeBytes = 0;
    for (Entry entry : entries) {
      sizeBytes += entry.getSize();
    }
    return sizeBytes;
  }

  public long getIndex() {
    return header.index();
  }

  /** Returns the size of the frame. */
  public int getSize() {
    return header.getFrameBytes();
  }

  /** Returns an unretained view of the payload with its own indexes. */
  public ByteBuf slicePayload() {
    return frame.slice(EntryHeader.BYTES, header.payloadBytes());
  }

  /** Returns a retained view of the frame with its own indexes, to be sent. */
  public ByteBuf retainFrame() {
    return frame.slice(0, getSize()).retain();
  }

  public Entry retain() {
    frame.retain();
    return this;
  }

  public void release() {
    frame.release();
  }
}
