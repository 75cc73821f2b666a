package io.tidemark.storage.io;

import static io.tidemark.storage.fs.FileSystem.BLOCK_BYTES;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.tidemark.storage.fs.AsyncWriter;
import io.tidemark.storage.fs.FileHandle;
import io.tidemark.storage.fs.UnreadableBlockException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes a byte sequence at any file position in whole blocks. The next write repeats the last, partial block with the
 * same leading bytes, which a torn write therefore cannot change. No large buffer is kept between writes.
 */
public final class BlockWriter {
  /** The most that {@link #startAppend} takes, so that it needs one transfer. */
  public static final int MAX_ASYNC_BYTES = Blocks.MAX_TRANSFER_BYTES - BLOCK_BYTES;

  /** The last write of a byte sequence. It holds one reference to {@code memory}, of which {@code buffer} is a view. */
  private record Transfer(ByteBuf memory, ByteBuffer buffer, long position) {}

  private final FileHandle file;
  private final ByteBufAllocator allocator;
  /** The file's bytes from the last block boundary up to {@link #position}. */
  private final byte[] partialBlock = new byte[BLOCK_BYTES];
  private final Runnable onUnreadableBlock;
  private long position;

  /**
   * Fails if the bytes before {@code position} in its block are unreadable, because the next write would erase them.
   */
  public BlockWriter(FileHandle file, ByteBufAllocator allocator, long position) throws IOException {
    this(file, allocator, () -> {});
    this.position = position;
    if (position % BLOCK_BYTES != 0) {
      file.read(ByteBuffer.wrap(partialBlock), Blocks.alignDown(position));
    }
  }

  private BlockWriter(FileHandle file, ByteBufAllocator allocator, Runnable onUnreadableBlock) {
    this.onUnreadableBlock = onUnreadableBlock;
    this.file = file;
    this.allocator = allocator;
  }

  /**
   * Returns a writer that replaces an unreadable block, after running {@code onUnreadableBlock}. The other frames in
   * that block then need a repair too.
   */
  public static BlockWriter createForRepair(FileHandle file, ByteBufAllocator allocator, long position,
      Runnable onUnreadableBlock) throws IOException {
    BlockWriter writer = new BlockWriter(file, allocator, onUnreadableBlock);
    writer.position = position;
    if (position % BLOCK_BYTES != 0) {
      writer.readBlockOrZeroFill(Blocks.alignDown(position));
    }
    return writer;
  }

  /** Writes the parts and fills the rest of the last block with zeros. */
  public void appendBytes(List<ByteBuffer> parts) throws IOException {
    writeBytes(parts, false);
  }

  /** Like {@link #appendBytes} and a flush, without blocking. The parts are copied within this call. */
  public void startAppend(List<ByteBuffer> parts, AsyncWriter writer, Consumer<@Nullable IOException> onDone)
      throws IOException {
    Transfer transfer = prepareLastTransfer(parts, false);
    writer.writeDurably(file, transfer.buffer(), transfer.position(), failure -> {
      transfer.memory().release();
      onDone.accept(failure);
    });
  }

  /** Writes the parts and preserves the rest of the last block. */
  public void overwriteBytes(List<ByteBuffer> parts) throws IOException {
    writeBytes(parts, true);
  }

  private void readBlockOrZeroFill(long blockPosition) throws IOException {
    try {
      file.read(ByteBuffer.wrap(partialBlock), blockPosition);
    } catch (UnreadableBlockException _) {
      onUnreadableBlock.run();
      file.readOrZeroFill(ByteBuffer.wrap(partialBlock), blockPosition);
    }
  }

  private void writeBytes(List<ByteBuffer> parts, boolean preserveRest) throws IOException {
    Transfer transfer = prepareLastTransfer(parts, preserveRest);
    try {
      file.write(transfer.buffer(), transfer.position());
    } finally {
      transfer.memory().release();
    }
  }

  /** Writes the earlier transfers, if the parts need several. */
  private Transfer prepareLastTransfer(List<ByteBuffer> parts, boolean preserveRest) throws IOException {
    long endPosition = position;
    for (ByteBuffer part : parts) {
      endPosition += part.remaining();
    }
    long bufferPosition = Blocks.alignDown(position);
    int capacity = (int) Math.min(Blocks.alignUp(endPosition) - bufferPosition, Blocks.MAX_TRANSFER_BYTES);
    ByteBuf memory = Blocks.allocateAligned(allocator, capacity);
    try {
      ByteBuffer buffer = memory.nioBuffer(0, capacity).slice().put(partialBlock, 0, (int) (position % BLOCK_BYTES));
      for (ByteBuffer part : parts) {
        while (part.remaining() > buffer.remaining()) {
          int count = buffer.remaining();
          file.write(buffer.put(part.slice(part.position(), count)).flip(), bufferPosition);
          part.position(part.position() + count);
          bufferPosition += capacity;
          buffer.clear();
        }
        buffer.put(part);
      }
      int partialBytes = buffer.position() % BLOCK_BYTES;
      if (partialBytes > 0) {
        Arrays.fill(partialBlock, (byte) 0);
        if (preserveRest) {
          readBlockOrZeroFill(Blocks.alignDown(endPosition));
        }
        buffer.get(buffer.position() - partialBytes, partialBlock, 0, partialBytes);
        buffer.put(partialBlock, partialBytes, BLOCK_BYTES - partialBytes);
      }
      position = endPosition;
      return new Transfer(memory.retain(), buffer.flip(), bufferPosition);
    } finally {
      memory.release();
    }
  }
}
