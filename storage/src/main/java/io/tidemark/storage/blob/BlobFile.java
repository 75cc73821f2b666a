package io.tidemark.storage.blob;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.Checksums;
import io.tidemark.storage.fs.FileHandle;
import io.tidemark.storage.fs.FileSystem;
import io.tidemark.storage.fs.FileSystem.OpenOption;
import io.tidemark.storage.io.FileFormat;
import io.tidemark.storage.io.StorageContext;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Optional;

/** Writes and reads the file of a blob: a header with its size, then blocks of content, each followed by a checksum. */
final class BlobFile implements Closeable {
  private static final int HEADER_BYTES = 64;
  private static final int CONTENT_BYTES_PER_BLOCK = 64 << 10;
  private static final int STORED_BYTES_PER_BLOCK = CONTENT_BYTES_PER_BLOCK + Integer.BYTES;
  /** Bounds the dirty pages of a blob, which a log's flush on the same file system may have to wait for. */
  private static final int BLOCKS_PER_FLUSH = 32;
  private static final FileFormat<Header> HEADER_FORMAT = new FileFormat<>("TMBL", Header.class);

  /** The start of the file, written last. {@code sha256} is empty if release 0.1.0 wrote the blob. */
  @SuppressWarnings("ArrayRecordComponent") // Headers are only encoded and decoded.
  record Header(long contentBytes, byte[] sha256) {}

  private final FileHandle file;
  private final ByteBuffer block = ByteBuffer.allocate(STORED_BYTES_PER_BLOCK).limit(CONTENT_BYTES_PER_BLOCK);
  private long blockNumber;
  private long contentBytes;

  /** Creates a file to be written at {@code path}, which does not exist. */
  BlobFile(FileSystem fileSystem, Path path) throws IOException {
    file = fileSystem.openFile(path, OpenOption.CREATE);
  }

  /** Returns a new buffer with up to {@code maxBytes} of content; empty if a checksum in that range does not match. */
  static Optional<ByteBuf> readRange(StorageContext context, Path path, long position, int maxBytes,
      OpenOption... options) throws IOException {
    try (FileHandle file = context.fileSystem().openFile(path, options)) {
      Optional<Header> header = readHeader(file, path);
      if (header.isEmpty()) {
        return Optional.empty();
      }
      long contentBytes = header.get().contentBytes();
      int length = Math.clamp(contentBytes - position, 0, maxBytes);
      ByteBuf content = context.allocator().buffer(length, length);
      try {
        return readBlocks(file, contentBytes, position, content) ? Optional.of(content.retain()) : Optional.empty();
      } finally {
        content.release();
      }
    }
  }

  /** Returns empty if the header is damaged or has no SHA-256. */
  static Optional<byte[]> readSha256(FileSystem fileSystem, Path path) throws IOException {
    try (FileHandle file = fileSystem.openFile(path)) {
      return readHeader(file, path).map(Header::sha256).filter(sha256 -> sha256.length > 0);
    }
  }

  void appendContent(ByteBuffer content) throws IOException {
    while (content.hasRemaining()) {
      int count = Math.min(content.remaining(), block.remaining());
      block.put(content.slice(content.position(), count));
      content.position(content.position() + count);
      contentBytes += count;
      if (!block.hasRemaining()) {
        writeBlock();
      }
    }
  }

  /** Completes the file, makes it durable and closes it. */
  void finishFile(byte[] sha256) throws IOException {
    if (block.position() > 0) {
      writeBlock();
    }
    file.write(ByteBuffer.wrap(HEADER_FORMAT.encodePadded(new Header(contentBytes, sha256), HEADER_BYTES)), 0);
    file.flush();
    close();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private void writeBlock() throws IOException {
    int checksum = computeChecksum(block.array(), block.position(), blockNumber);
    file.write(block.limit(STORED_BYTES_PER_BLOCK).putInt(checksum).flip(), getBlockPosition(blockNumber));
    block.clear().limit(CONTENT_BYTES_PER_BLOCK);
    blockNumber++;
    if (blockNumber % BLOCKS_PER_FLUSH == 0) {
      file.flush();
    }
  }

  private static Optional<Header> readHeader(FileHandle file, Path path) throws IOException {
    ByteBuffer headerBytes = ByteBuffer.allocate(HEADER_BYTES);
    file.readOrZeroFill(headerBytes, 0);
    return HEADER_FORMAT.decode(headerBytes.array(), path);
  }

  private static boolean readBlocks(FileHandle file, long contentBytes, long position, ByteBuf content)
      throws IOException {
    ByteBuffer block = ByteBuffer.allocate((int) Math.min(STORED_BYTES_PER_BLOCK, contentBytes + Integer.BYTES));
    for (long number = position / CONTENT_BYTES_PER_BLOCK; content.maxWritableBytes() > 0; number++) {
      long blockStart = number * CONTENT_BYTES_PER_BLOCK;
      int length = (int) Math.min(CONTENT_BYTES_PER_BLOCK, contentBytes - blockStart);
      if (file.readOrZeroFill(block.clear(), getBlockPosition(number)) < length + Integer.BYTES
          || block.getInt(length) != computeChecksum(block.array(), length, number)) {
        return false;
      }
      int skippedBytes = (int) Math.max(0, position - blockStart);
      content.writeBytes(block.array(), skippedBytes, Math.min(length - skippedBytes, content.maxWritableBytes()));
    }
    return true;
  }

  private static long getBlockPosition(long number) {
    return HEADER_BYTES + number * STORED_BYTES_PER_BLOCK;
  }

  /** Includes the block's number, so that a block at the wrong position is invalid. */
  private static int computeChecksum(byte[] content, int length, long number) {
    return Checksums.computeCrc(Unpooled.wrappedBuffer(content), 0, length) ^ (int) number;
  }
}
