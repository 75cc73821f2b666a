package io.tidemark.storage.wal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.EntryHeader;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.storage.fs.FileHandle;
import io.tidemark.storage.fs.FileSystem;
import io.tidemark.storage.fs.FileSystem.OpenOption;
import io.tidemark.storage.io.BlockWriter;
import io.tidemark.storage.io.Blocks;
import io.tidemark.storage.io.FileFormat;
import io.tidemark.storage.io.StorageContext;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * One file of the write-ahead log: a header, then records of a log id, an epoch, a checksum and an entry's frame. A
 * file is
 * overwritten in place, so each use has a new salt, which the checksums of earlier records do not match.
 */
final class WalFile implements Closeable {
  static final int HEADER_BYTES = 128;
  static final int RECORD_PREFIX_BYTES = Long.BYTES + 2 * Integer.BYTES;
  private static final FileFormat<Header> HEADER_FORMAT = new FileFormat<>("TMWL", Header.class);

  /** {@code sequence} orders the files. */
  record Header(long sequence, long salt) {}

  record LoggedEntry(long logId, WalEpoch epoch, Entry entry) {}

  private final Header header;
  private final FileHandle file;
  private final BlockWriter blocks;
  private final List<ByteBuffer> unwrittenParts = new ArrayList<>();

  /** Starts a new use of the file. Its directory entry is durable on return. */
  WalFile(StorageContext context, Path path, Header header) throws IOException {
    this.header = header;
    FileSystem fileSystem = context.fileSystem();
    if (fileSystem.getStatus(path).isShared()) {
      fileSystem.delete(path);
    }
    file = fileSystem.openFile(path, OpenOption.CREATE, OpenOption.DIRECT);
    try {
      if (file.getSize() == 0) {
        fileSystem.flushDirectory(path.resolveSibling(""));
      }
      blocks = new BlockWriter(file, context.allocator(), 0);
    } catch (IOException e) {
      file.close();
      throw e;
    }
    unwrittenParts.add(ByteBuffer.wrap(HEADER_FORMAT.encodePadded(header, HEADER_BYTES)));
  }

  /** Returns the file's sequence, or nothing if its header is invalid. */
  static Optional<Long> readSequence(FileSystem fileSystem, Path path) throws IOException {
    try (FileHandle file = fileSystem.openFile(path, OpenOption.WRITE, OpenOption.DIRECT)) {
      return HEADER_FORMAT.readBlock(file, 0, path).map(Header::sequence);
    }
  }

  /** Passes on the file's records up to the first invalid one. Their memory needs no release. */
  static void readEntries(FileSystem fileSystem, Path path, Consumer<LoggedEntry> onEntry) throws IOException {
    try (FileHandle file = fileSystem.openFile(path, OpenOption.WRITE, OpenOption.DIRECT)) {
      Optional<Header> header = HEADER_FORMAT.readBlock(file, 0, path);
      if (header.isEmpty()) {
        return;
      }
      byte[] bytes = new byte[Math.toIntExact(Blocks.alignUp(file.getSize()))];
      for (int position = 0; position < bytes.length; position += Blocks.MAX_TRANSFER_BYTES) {
        file.readOrZeroFill(
            ByteBuffer.wrap(bytes, position, Math.min(Blocks.MAX_TRANSFER_BYTES, bytes.length - position)),
            position);
      }
      ByteBuf buffer = Unpooled.unreleasableBuffer(Unpooled.wrappedBuffer(bytes));
      parseRecords(buffer, header.get().salt(), onEntry);
    }
  }

  long getSequence() {
    return header.sequence();
  }

  /** Buffers a view of the entry, which the caller retains until {@link #flush}. */
  void addEntry(long logId, WalEpoch epoch, Entry entry) {
    unwrittenParts.add(ByteBuffer.allocate(RECORD_PREFIX_BYTES).putLong(logId).putInt(epoch.number())
        .putInt(computeChecksum(header.salt(), logId, epoch, entry.frame().getInt(0))).flip());
    unwrittenParts.add(entry.frame().nioBuffer(0, entry.getSize()));
  }

  /** Writes the buffered records and makes them durable. */
  void flush() throws IOException {
    blocks.appendBytes(unwrittenParts);
    unwrittenParts.clear();
    file.flush();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private static void parseRecords(ByteBuf buffer, long salt, Consumer<LoggedEntry> onEntry) {
    int position = HEADER_BYTES;
    while (position + RECORD_PREFIX_BYTES + EntryHeader.BYTES <= buffer.writerIndex()) {
      long logId = buffer.getLong(position);
      WalEpoch epoch = new WalEpoch(buffer.getInt(position + Long.BYTES));
      int framePosition = position + RECORD_PREFIX_BYTES;
      if (buffer.getInt(framePosition - Integer.BYTES) != computeChecksum(salt, logId, epoch,
          buffer.getInt(framePosition))) {
        break;
      }
      Entry entry;
      try {
        entry = Entry.read(buffer, framePosition);
      } catch (MalformedDataException _) {
        // A torn write ends the file. If damage does, the restart rules cover the loss, as for a segment's tail.
        break;
      }
      onEntry.accept(new LoggedEntry(logId, epoch, entry));
      position = framePosition + entry.getSize();
    }
  }

  /** A frame begins with the checksum of its header, which includes that of its payload. */
  private static int computeChecksum(long salt, long logId, WalEpoch epoch, int frameChecksum) {
    CRC32C crc = new CRC32C();
    crc.update(ByteBuffer.allocate(Long.BYTES + RECORD_PREFIX_BYTES).putLong(salt).putLong(logId).putInt(epoch.number())
        .putInt(frameChecksum)
        .array());
    return (int) crc.getValue();
  }
}
