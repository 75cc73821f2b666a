package io.tidemark.storage.blob;

import static io.tidemark.core.Invariants.checkInvariant;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.Checksums;
import io.tidemark.protocol.Names;
import io.tidemark.storage.fs.FileSystem.OpenOption;
import io.tidemark.storage.io.FileOperations;
import io.tidemark.storage.io.SerialExecutor;
import io.tidemark.storage.io.StorageContext;
import io.tidemark.storage.io.TaskScope;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps each blob in one file. Streamed blobs are written, published and deleted on a queue of their own: a snapshot is
 * what allows a full log to be cut, so it must not wait for the log's maintenance. {@link #putBlob} uses the
 * maintenance queue, which orders it before later checkpoints.
 */
public final class FileBlobStore implements BlobStore, Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileBlobStore.class);
  private static final Pattern VALID_NAME = Pattern.compile("[A-Za-z0-9._-]{1,128}");
  private static final String SUFFIX = ".blob";

  private final StorageContext context;
  private final TaskScope scope;
  private final Executor maintenanceQueue;
  private final Executor streamingQueue;
  private final Path directory;
  private final Set<String> names = new TreeSet<>();
  /** The names whose files a queued task will replace, once per task. */
  private final List<String> publishingNames = new ArrayList<>();
  /** The names whose files a queued task will delete. The two queues remove names under its lock. */
  private final Set<String> deletingNames = ConcurrentHashMap.newKeySet();
  private final Set<BlobUpload> openUploads = new LinkedHashSet<>();
  private long nextTemporaryNumber;

  /** Blocks to recover the directory. */
  public FileBlobStore(StorageContext context, TaskScope scope, Executor maintenanceQueue, Path directory)
      throws IOException {
    this.context = context;
    this.scope = scope;
    this.maintenanceQueue = maintenanceQueue;
    this.streamingQueue = new SerialExecutor(context.maintenanceExecutor());
    this.directory = directory;
    for (String fileName : FileOperations.recoverDirectory(context.fileSystem(), directory)) {
      if (fileName.endsWith(SUFFIX)) {
        names.add(fileName.substring(0, fileName.length() - SUFFIX.length()));
      }
    }
  }

  @Override
  public Writer createWriter(String name) {
    return new StreamingWriter(checkName(name));
  }

  @Override
  public void putBlob(String name, byte[] content, Runnable onDurable) {
    checkName(name);
    Path temporary = createTemporaryPath();
    scope.submitTask(maintenanceQueue, () -> {
      try (BlobFile file = new BlobFile(context.fileSystem(), temporary)) {
        file.appendContent(ByteBuffer.wrap(content));
        file.finishFile(Checksums.createSha256().digest(content));
      }
      // An earlier deletion may still be on the other queue, and must not remove the new file.
      synchronized (deletingNames) {
        deletingNames.remove(name);
      }
    });
    publishFile(maintenanceQueue, temporary, name, onDurable);
  }

  @Override
  public void readBlob(String name, long position, int maxBytes, Consumer<Optional<ByteBuf>> onRead) {
    startRead(name, position, maxBytes, onRead);
  }

  @Override
  public void scrubBlob(String name, long position, int maxBytes, Consumer<Optional<ByteBuf>> onRead) {
    startRead(name, position, maxBytes, onRead, OpenOption.UNCACHED);
  }

  @Override
  public void readSha256(String name, Consumer<Optional<byte[]>> onRead) {
    if (!names.contains(name)) {
      scope.postCallback(() -> onRead.accept(Optional.empty()));
      return;
    }
    scope.submitTask(context.readExecutor(), () -> {
      try {
        Optional<byte[]> sha256 = BlobFile.readSha256(context.fileSystem(), getPath(name));
        scope.postCallback(() -> onRead.accept(sha256));
      } catch (IOException e) {
        LOGGER.warn("Cannot read the header of {}: {}", getPath(name), e.toString());
        scope.postCallback(() -> onRead.accept(Optional.empty()));
      }
    });
  }

  private void startRead(String name, long position, int maxBytes, Consumer<Optional<ByteBuf>> onRead,
      OpenOption... options) {
    if (position < 0 || maxBytes < 0) {
      throw new IllegalArgumentException(
          "position=" + position + " and maxBytes=" + maxBytes + " must not be negative");
    }
    if (!names.contains(name)) {
      scope.postCallback(() -> onRead.accept(Optional.empty()));
      return;
    }
    scope.submitTask(context.readExecutor(), () -> {
      Optional<ByteBuf> content = readRange(name, position, maxBytes, options);
      scope.postCallback(() -> onRead.accept(content), () -> content.ifPresent(ByteBuf::release));
    });
  }

  @Override
  public boolean containsBlob(String name) {
    return names.contains(name);
  }

  @Override
  public List<String> listBlobs() {
    return List.copyOf(names);
  }

  @Override
  public void deleteBlob(String name) {
    // With a replacement queued, the deletion takes effect before it, and the rename removes the old file.
    if (names.remove(name) && !publishingNames.contains(name)) {
      deletingNames.add(name);
      scope.submitTask(streamingQueue, () -> {
        synchronized (deletingNames) {
          if (deletingNames.remove(name)) {
            context.fileSystem().delete(getPath(name));
          }
        }
      });
    }
  }

  /** Discards the unfinished uploads, after the scope has stopped and its tasks have ended. */
  @Override
  public void close() throws IOException {
    for (BlobUpload upload : List.copyOf(openUploads)) {
      upload.close();
    }
  }

  private void publishFile(Executor queue, Path temporary, String name, Runnable onDurable) {
    publishingNames.add(name);
    scope.submitTask(queue, () -> {
      FileOperations.renameDurably(context.fileSystem(), temporary, getPath(name));
      scope.postCallback(() -> {
        publishingNames.remove(name);
        names.add(name);
        onDurable.run();
      });
    });
  }

  private Optional<ByteBuf> readRange(String name, long position, int maxBytes, OpenOption... options) {
    try {
      return BlobFile.readRange(context, getPath(name), position, maxBytes, options);
    } catch (IOException e) {
      LOGGER.warn("Cannot read {}: {}", getPath(name), e.toString());
      return Optional.empty();
    }
  }

  private Path getPath(String name) {
    return directory.resolve(name + SUFFIX);
  }

  private Path createTemporaryPath() {
    return directory.resolve(nextTemporaryNumber++ + FileOperations.TEMPORARY_SUFFIX);
  }

  private static String checkName(String name) {
    if (!VALID_NAME.matcher(name).matches()) {
      throw new IllegalArgumentException("blob name " + Names.quote(name) + " does not match " + VALID_NAME);
    }
    return name;
  }

  private final class StreamingWriter implements Writer {
    private final String name;
    private final BlobUpload upload = new BlobUpload(context.fileSystem(), createTemporaryPath());
    private boolean ended;

    StreamingWriter(String name) {
      this.name = name;
      if (!scope.isStopped()) {
        openUploads.add(upload);
      }
    }

    @Override
    public void appendChunk(ByteBuf chunk, Runnable onWritten) {
      checkOpen("append");
      ByteBuf content = chunk.retainedSlice();
      scope.submitTask(streamingQueue, () -> {
        upload.appendContent(content.nioBuffer());
        scope.postCallback(onWritten);
      }, content::release);
    }

    @Override
    public void commit(byte[] expectedSha256, Consumer<CommitResult> onResult) {
      checkOpen("commit");
      ended = true;
      scope.submitTask(streamingQueue, () -> {
        CommitResult result = upload.finishUpload(expectedSha256);
        scope.postCallback(() -> {
          openUploads.remove(upload);
          if (result == CommitResult.COMMITTED) {
            publishFile(streamingQueue, upload.getPath(), name, () -> onResult.accept(result));
          } else {
            onResult.accept(result);
          }
        });
      });
    }

    @Override
    public void abort() {
      if (!ended) {
        ended = true;
        scope.submitTask(streamingQueue, () -> {
          upload.close();
          scope.postCallback(() -> openUploads.remove(upload));
        });
      }
    }

    private void checkOpen(String operation) {
      checkInvariant(!ended, "%s follows the commit or abort of blob %s", operation, name);
    }
  }
}
