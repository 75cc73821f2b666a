package io.tidemark.simulation.disk;

import io.tidemark.storage.fs.AsyncWriter;
import io.tidemark.storage.fs.FileHandle;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Performs each write in a task of the simulated disk, so that its delays, stalls and crashes apply. */
public final class SimulatedAsyncWriter implements AsyncWriter {
  /** Low, so that replicas also find the writer full. */
  private static final int MAX_WRITE_COUNT = 2;

  private final Executor diskExecutor;
  private final Executor eventLoop;
  private int writeCount;

  public SimulatedAsyncWriter(Executor diskExecutor, Executor eventLoop) {
    this.diskExecutor = diskExecutor;
    this.eventLoop = eventLoop;
  }

  @Override
  public boolean hasCapacity() {
    return writeCount < MAX_WRITE_COUNT;
  }

  @Override
  public void writeDurably(FileHandle file, ByteBuffer source, long position, Consumer<@Nullable IOException> onDone) {
    writeCount++;
    diskExecutor.execute(() -> {
      IOException failure = tryWrite(file, source, position);
      eventLoop.execute(() -> {
        writeCount--;
        onDone.accept(failure);
      });
    });
  }

  private static @Nullable IOException tryWrite(FileHandle file, ByteBuffer source, long position) {
    try {
      file.write(source, position);
      file.flush();
      return null;
    } catch (IOException e) {
      return e;
    }
  }
}
