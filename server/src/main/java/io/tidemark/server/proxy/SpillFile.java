package io.tidemark.server.proxy;

import io.netty.buffer.ByteBuf;
import java.util.concurrent.CompletableFuture;

/**
 * The disk behind a proxy's cache. Operations run in the order of their calls, and complete on any thread or never. The
 * caller keeps each buffer allocated until then.
 */
public interface SpillFile {
  /** Writes the readable bytes of {@code source}. */
  CompletableFuture<Void> writeBytes(long position, ByteBuf source);

  /** Fills the readable bytes of {@code target}. */
  CompletableFuture<Void> readBytes(long position, ByteBuf target);

  /** Returns the file's space to the file system. */
  void clear();
}
