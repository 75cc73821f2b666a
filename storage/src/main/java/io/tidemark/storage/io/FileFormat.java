package io.tidemark.storage.io;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.Checksums;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.protocol.codec.Codec;
import io.tidemark.storage.fs.FileHandle;
import io.tidemark.storage.fs.FileSystem;
import io.tidemark.storage.fs.FileSystem.OpenOption;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;

/**
 * The versioned, checksummed envelope around every stored value other than frames and blob content.
 *
 * <pre>
 * 0 int32 CRC-32C of all later bytes   4 four ASCII letters   8 int32 version   12 int32 length   16 value
 * </pre>
 */
public final class FileFormat<T> {

  private static final int ENVELOPE_BYTES = 16;

  private final int magic;
  private final int version;
  private final Codec<T> codec;

  public FileFormat(String magic, Class<T> type) {
    this(magic, type, FormatVersion.V1);
  }

  /** {@code version} is the one that is written. Every version up to the current one is read. */
  public FileFormat(String magic, Class<T> type, int version) {
    this.version = version;
    this.magic = ByteBuffer.wrap(magic.getBytes(StandardCharsets.US_ASCII)).getInt();
    this.codec = Codec.of(type);
  }

  public byte[] encode(T value) {
    byte[] encoded = codec.encode(value);
    return encode(encoded, ENVELOPE_BYTES + encoded.length);
  }

  /** Returns the envelope padded with zeros to {@code paddedBytes}. */
  public byte[] encodePadded(T value, int paddedBytes) {
    return encode(codec.encode(value), paddedBytes);
  }

  /**
   * Decodes the envelope at the start of {@code bytes}; empty if it is damaged.
   *
   * @throws IOException if it is intact but has a newer version, which must not be mistaken for damage
   */
  public Optional<T> decode(byte[] bytes, Path file) throws IOException {
    ByteBuf buffer = Unpooled.wrappedBuffer(bytes);
    int length = bytes.length < ENVELOPE_BYTES ? -1 : buffer.getInt(12);
    if (length < 0 || length > bytes.length - ENVELOPE_BYTES || buffer.getInt(4) != magic
        || buffer.getInt(0) != computeCrc(buffer, length)) {
      return Optional.empty();
    }
    if (buffer.getInt(8) > FormatVersion.CURRENT) {
      throw new IOException(file + " has format version " + buffer.getInt(8) + ", but this release reads up to version "
          + FormatVersion.CURRENT + "; run the release that wrote it");
    }
    try {
      return Optional.of(codec.decode(buffer.slice(ENVELOPE_BYTES, length)));
    } catch (MalformedDataException e) {
      return Optional.empty();
    }
  }

  /** Reads a file that holds one envelope; empty if it is missing or damaged. */
  public Optional<T> readFile(FileSystem fileSystem, Path file) throws IOException {
    try (FileHandle handle = fileSystem.openFile(file, OpenOption.UNCACHED)) {
      ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(handle.getSize()));
      handle.readOrZeroFill(content, 0);
      return decode(content.array(), file);
    } catch (NoSuchFileException e) {
      return Optional.empty();
    }
  }

  /** Atomically and durably replaces the file with one that holds {@code value}. */
  public void writeFile(FileSystem fileSystem, Path file, T value) throws IOException {
    FileOperations.replaceFile(fileSystem, file, encode(value));
  }

  /** Decodes the envelope at a block boundary of a file that was opened with {@link OpenOption#DIRECT}. */
  public Optional<T> readBlock(FileHandle handle, long position, Path file) throws IOException {
    ByteBuffer block = ByteBuffer.allocate(FileSystem.BLOCK_BYTES);
    handle.readOrZeroFill(block, position);
    return decode(block.array(), file);
  }

  private byte[] encode(byte[] value, int totalBytes) {
    ByteBuf buffer = Unpooled.wrappedBuffer(new byte[totalBytes]);
    buffer.setInt(4, magic).setInt(8, version).setInt(12, value.length).setBytes(ENVELOPE_BYTES, value);
    return buffer.setInt(0, computeCrc(buffer, value.length)).array();
  }

  private static int computeCrc(ByteBuf buffer, int valueBytes) {
    return Checksums.computeCrc(buffer, Integer.BYTES, ENVELOPE_BYTES - Integer.BYTES + valueBytes);
  }
}
