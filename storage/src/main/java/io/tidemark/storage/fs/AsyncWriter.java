package io.tidemark.storage.fs;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Starts durable writes on one event loop, and reports their results there. No method blocks. Used on that loop. */
public interface AsyncWriter {
  /** Returns whether another write may start now. */
  boolean hasCapacity();

  /**
   * Writes the remaining bytes of {@code source} and makes them durable. The caller keeps {@code file} open and
   * {@code source} allocated until {@code onDone} has received null or the failure, in a later task.
   */
  void writeDurably(FileHandle file, ByteBuffer source, long position, Consumer<@Nullable IOException> onDone);
}
