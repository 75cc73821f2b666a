package io.tidemark.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledHeapByteBuf;
import io.netty.channel.DefaultFileRegion;
import java.nio.channels.FileChannel;

/** Prototype: a payload that a connection sends with sendfile. Its bytes cannot be accessed in the process. */
public final class FileSlice extends UnpooledHeapByteBuf {
  private final FileChannel file;
  private final long position;
  private final int length;

  public FileSlice(FileChannel file, long position, int length) {
    super(UnpooledByteBufAllocator.DEFAULT, 0, 0);
    this.file = file;
    this.position = position;
    this.length = length;
  }

  public DefaultFileRegion createRegion() {
    return new DefaultFileRegion(file, position, length) {
      @Override
      protected void deallocate() {}
    };
  }

  @Override
  public int readableBytes() {
    return length;
  }

  @Override
  public boolean isReadable() {
    return true;
  }

  @Override
  public ByteBuf slice() {
    return this;
  }
}
