package io.tidemark.storage.blob;

import io.tidemark.protocol.Checksums;
import io.tidemark.storage.fs.DiskFullException;
import io.tidemark.storage.fs.FileSystem;
import io.tidemark.storage.io.TaskScope;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.MessageDigest;
import org.jspecify.annotations.Nullable;

/** The temporary file of a streamed blob. A full disk fails only the upload. Used on the streaming queue. */
final class BlobUpload implements Closeable {
  private final FileSystem fileSystem;
  private final Path path;
  private final MessageDigest digest = Checksums.createSha256();
  private @Nullable BlobFile file;
  private boolean diskFull;

  BlobUpload(FileSystem fileSystem, Path path) {
    this.fileSystem = fileSystem;
    this.path = path;
  }

  Path getPath() {
    return path;
  }

  void appendContent(ByteBuffer content) throws IOException {
    digest.update(content.duplicate());
    writeUnlessFull(() -> openFile().appendContent(content));
  }

  /** Makes the file durable if the result is {@code COMMITTED}, and deletes it otherwise. */
  BlobStore.CommitResult finishUpload(byte[] expectedSha256) throws IOException {
    if (!MessageDigest.isEqual(digest.digest(), expectedSha256)) {
      close();
      return BlobStore.CommitResult.DIGEST_MISMATCH;
    }
    writeUnlessFull(() -> openFile().finishFile(expectedSha256));
    return diskFull ? BlobStore.CommitResult.DISK_FULL : BlobStore.CommitResult.COMMITTED;
  }

  /** Deletes the temporary file. */
  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
      file = null;
      fileSystem.delete(path);
    }
  }

  private void writeUnlessFull(TaskScope.IoTask write) throws IOException {
    try {
      if (!diskFull) {
        write.run();
      }
    } catch (DiskFullException e) {
      diskFull = true;
      close();
    }
  }

  private BlobFile openFile() throws IOException {
    if (file == null) {
      file = new BlobFile(fileSystem, path);
    }
    return file;
  }
}
