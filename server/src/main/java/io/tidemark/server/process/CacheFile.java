package io.tidemark.server.process;

import io.netty.buffer.ByteBuf;
import io.tidemark.server.proxy.SpillFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * A proxy's spill file. It is created for the first write, for its owner only, and has no name from then on, so it
 * vanishes with the process. One thread does all I/O.
 */
final class CacheFile implements SpillFile, AutoCloseable {
  /** The cache leaves this share of the file system to others, including other proxies. */
  private static final int FREE_SPACE_DIVISOR = 10;

  private interface Operation {
    void run() throws IOException;
  }

  private record OpenFile(FileChannel channel, FileStore store) {}

  private final Path directory;
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("proxy-cache").factory());
  private @Nullable OpenFile file;

  CacheFile(Path directory) {
    this.directory = directory;
  }

  @Override
  public CompletableFuture<Void> writeBytes(long position, ByteBuf source) {
    ByteBuffer buffer = source.nioBuffer().slice();
    return submitOperation(() -> {
      OpenFile open = openFile();
      if (position >= open.channel().size()
          && open.store().getUsableSpace() < open.store().getTotalSpace() / FREE_SPACE_DIVISOR) {
        throw new IOException("less than a tenth of the file system of " + directory + " is free");
      }
      while (buffer.hasRemaining()) {
        open.channel().write(buffer, position + buffer.position());
      }
    });
  }

  @Override
  public CompletableFuture<Void> readBytes(long position, ByteBuf target) {
    ByteBuffer buffer = target.nioBuffer().slice();
    return submitOperation(() -> {
      while (buffer.hasRemaining()) {
        if (openFile().channel().read(buffer, position + buffer.position()) < 0) {
          throw new EOFException("the file in " + directory + " ends before position " + position);
        }
      }
    });
  }

  @Override
  public void clear() {
    submitOperation(() -> {
      OpenFile open = file;
      file = null;
      if (open != null) {
        open.channel().close();
      }
    });
  }

  @Override
  public void close() {
    clear();
    executor.shutdown();
  }

  private OpenFile openFile() throws IOException {
    if (file == null) {
      FileStore store = Files.getFileStore(directory);
      // On Unix, DELETE_ON_CLOSE unlinks the file as soon as it is open.
      file = new OpenFile(FileChannel.open(Files.createTempFile(directory, "tidemark-cache-", ""),
          StandardOpenOption.READ, StandardOpenOption.WRITE, StandardOpenOption.DELETE_ON_CLOSE), store);
    }
    return file;
  }

  private CompletableFuture<Void> submitOperation(Operation operation) {
    var result = new CompletableFuture<Void>();
    executor.execute(() -> {
      try {
        operation.run();
        result.complete(null);
      } catch (IOException e) {
        result.completeExceptionally(e);
      }
    });
    return result;
  }
}
