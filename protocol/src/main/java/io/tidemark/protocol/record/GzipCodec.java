package io.tidemark.protocol.record;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32;
import java.util.zip.DataFormatException;
import java.util.zip.GZIPOutputStream;
import java.util.zip.Inflater;

/**
 * The gzip file format of RFC 1952. {@code GZIPInputStream} hides where a member ends and recurses once per empty
 * member, so the members are parsed here.
 */
enum GzipCodec implements CompressionCodec {
  INSTANCE;

  private static final int STREAM_BUFFER_BYTES = 8 << 10;
  private static final short MAGIC = (short) 0x8B1F;
  private static final int DEFLATE_METHOD = 8;
  /** The modification time, the extra flags and the operating system. */
  private static final int UNUSED_HEADER_BYTES = 6;
  private static final int HEADER_CRC_FLAG = 0x02;
  private static final int EXTRA_FLAG = 0x04;
  private static final int NAME_FLAG = 0x08;
  private static final int COMMENT_FLAG = 0x10;
  private static final int RESERVED_FLAGS = 0xE0;
  /** Go's decoder refuses a longer name or comment. */
  private static final int MAX_HEADER_BYTES = 512;

  @Override
  public ByteBuffer compress(byte[] input) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (OutputStream stream = new GZIPOutputStream(output, STREAM_BUFFER_BYTES)) {
      stream.write(input);
    }
    return ByteBuffer.wrap(output.toByteArray());
  }

  @Override
  public void decompress(byte[] input, DecompressionBuffer output) throws IOException {
    ByteBuffer members = ByteBuffer.wrap(input).order(ByteOrder.LITTLE_ENDIAN);
    Inflater inflater = new Inflater(true);
    try {
      do {
        readHeader(members, output);
        readBody(members, inflater, output);
        output.checkPortable(!members.hasRemaining(), "bytes follow the first gzip member");
      } while (hasNextMember(members, output));
    } catch (BufferUnderflowException e) {
      throw new IOException("a member is truncated", e);
    } catch (DataFormatException e) {
      throw new IOException(e.getMessage(), e);
    } finally {
      inflater.end();
    }
  }

  /** Like {@code GZIPInputStream}, ignores trailing bytes that do not begin with a valid header. */
  private static boolean hasNextMember(ByteBuffer members, DecompressionBuffer output) {
    if (!members.hasRemaining()) {
      return false;
    }
    try {
      readHeader(members.duplicate().order(ByteOrder.LITTLE_ENDIAN), output);
      return true;
    } catch (IOException | BufferUnderflowException e) {
      return false;
    }
  }

  private static void readHeader(ByteBuffer members, DecompressionBuffer output) throws IOException {
    int startIndex = members.position();
    if (members.getShort() != MAGIC || members.get() != DEFLATE_METHOD) {
      throw new IOException("the magic number or the compression method is wrong");
    }
    int flags = members.get();
    members.get(new byte[UNUSED_HEADER_BYTES]);
    if ((flags & EXTRA_FLAG) != 0) {
      members.get(new byte[Short.toUnsignedInt(members.getShort())]);
    }
    for (int textCount = Integer.bitCount(flags & (NAME_FLAG | COMMENT_FLAG)); textCount > 0;) {
      textCount -= members.get() == 0 ? 1 : 0;
    }
    int headerBytes = members.position() - startIndex;
    if ((flags & HEADER_CRC_FLAG) != 0
        && members.getShort() != (short) computeCrc(members.slice(startIndex, headerBytes))) {
      throw new IOException("the header checksum does not match");
    }
    output.checkPortable((flags & RESERVED_FLAGS) == 0 && headerBytes <= MAX_HEADER_BYTES,
        "the header has a reserved flag or more than " + MAX_HEADER_BYTES + " bytes");
  }

  private static void readBody(ByteBuffer members, Inflater inflater, DecompressionBuffer output)
      throws IOException, DataFormatException {
    int startIndex = output.getSize();
    inflater.reset();
    inflater.setInput(members);
    while (!inflater.finished()) {
      output.reserveUpTo(STREAM_BUFFER_BYTES);
      int byteCount = inflater.inflate(output.getArray(), output.getSize(), output.getFreeBytes());
      if (byteCount == 0 && !inflater.finished()) {
        output.reserve(1);
        throw new BufferUnderflowException();
      }
      output.addWrittenBytes(byteCount);
    }
    int contentBytes = output.getSize() - startIndex;
    if (members.getInt() != computeCrc(ByteBuffer.wrap(output.getArray(), startIndex, contentBytes))
        || members.getInt() != contentBytes) {
      throw new IOException("the checksum or the size of a member does not match");
    }
  }

  private static int computeCrc(ByteBuffer bytes) {
    CRC32 crc = new CRC32();
    crc.update(bytes);
    return (int) crc.getValue();
  }
}
