package io.tidemark.storage.io;

import static io.tidemark.storage.fs.FileSystem.BLOCK_BYTES;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;

/** Alignment for direct I/O. */
public final class Blocks {
  /** The size of one transfer. With its alignment slack it fits in 1 MiB, which Netty's allocators still pool. */
  public static final int MAX_TRANSFER_BYTES = (1 << 20) - BLOCK_BYTES;

  private Blocks() {}

  public static long alignDown(long position) {
    return position & -BLOCK_BYTES;
  }

  public static long alignUp(long position) {
    return alignDown(position + BLOCK_BYTES - 1);
  }

  /** Returns a buffer of exactly {@code capacity} bytes whose address, if it is direct, is a block boundary. */
  public static ByteBuf allocateAligned(ByteBufAllocator allocator, int capacity) {
    ByteBuf buffer = allocator.buffer(capacity + BLOCK_BYTES, capacity + BLOCK_BYTES);
    int misalignment = buffer.isDirect() ? buffer.nioBuffer(0, 1).alignmentOffset(0, BLOCK_BYTES) : 0;
    return buffer.slice((BLOCK_BYTES - misalignment) % BLOCK_BYTES, capacity);
  }
}
