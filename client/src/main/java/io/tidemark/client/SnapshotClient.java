package io.tidemark.client;

import io.tidemark.client.internal.SnapshotDownload;
import io.tidemark.client.internal.SnapshotUpload;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SnapshotCommand;
import io.tidemark.protocol.message.SnapshotResponse;
import io.tidemark.protocol.model.SnapshotInfo;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;

/**
 * Publishes and fetches snapshots. A snapshot at offset S stands for the records below S, and allows the log to delete
 * them. Transfers of files use constant memory, and throw {@link UncheckedIOException} if the file fails. Thread-safe.
 */
public final class SnapshotClient {
  private static final int MAX_ARRAY_BYTES = Integer.MAX_VALUE - 8;
  /** Bounds the dirty pages of a download. Flushing them all at its end delays every other flush on that disk. */
  private static final int DOWNLOAD_FLUSH_BYTES = 1 << 20;

  private final BlockingClient client;

  SnapshotClient(BlockingClient client) {
    this.client = client;
  }

  /** Stores {@code content} on the log's replicas, and returns once a majority has flushed it. */
  public SnapshotInfo publishSnapshot(String logName, long offset, String kind, byte[] content) {
    return upload(logName, offset, kind, 0, content.length,
        (position, chunk) -> System.arraycopy(content, (int) position, chunk, 0, chunk.length));
  }

  /**
   * Stores the content of a regular file on the log's replicas, and returns once a majority has flushed it. A file that
   * changes meanwhile is refused. On Linux, so is one that is open or mapped for writing, or whose owner is another
   * user with processes that the caller cannot inspect.
   */
  public SnapshotInfo publishSnapshot(String logName, long offset, String kind, Path file) {
    return publishSnapshot(logName, offset, kind, file, ProgressListener.NONE);
  }

  /** Like {@link #publishSnapshot(String, long, String, Path)}, and reports progress. */
  public SnapshotInfo publishSnapshot(String logName, long offset, String kind, Path file, ProgressListener listener) {
    return publishSnapshot(logName, offset, kind, file, "", listener);
  }

  /**
   * Like {@link #publishSnapshot(String, long, String, Path, ProgressListener)}, for a file with a known checksum.
   *
   * @param sha256 the hexadecimal SHA-256 that the writer computed, or empty if it is unknown. It proves that the
   *        file is complete, so it replaces the search for writers
   */
  public SnapshotInfo publishSnapshot(String logName, long offset, String kind, Path file, String sha256,
      ProgressListener listener) {
    SnapshotChecksum.requireValid(sha256);
    try {
      // A pipe has size 0, and would be published as an empty snapshot that allows deleting the log.
      if (!Files.readAttributes(file, BasicFileAttributes.class).isRegularFile()) {
        throw new IllegalArgumentException("snapshot file " + Names.quote(file.toString()) + " is not a regular file");
      }
      if (sha256.isEmpty()) {
        FileWriters.requireNone(file);
      }
      return uploadFile(logName, offset, kind, 0, file, sha256, listener);
    } catch (IOException e) {
      throw createFileException("read", file, e);
    }
  }

  /** {@code leaderEpochId} is that of the records below {@code offset}, or 0. */
  SnapshotInfo uploadFile(String logName, long offset, String kind, long leaderEpochId, Path file, String sha256,
      ProgressListener listener) throws IOException {
    try (RandomAccessFile input = new RandomAccessFile(file.toFile(), "r")) {
      SnapshotFileSource source = new SnapshotFileSource(file, input, sha256);
      long sizeBytes = source.getSizeBytes();
      return upload(logName, offset, kind, leaderEpochId, sizeBytes, (position, chunk) -> {
        source.readChunk(position, chunk);
        listener.onProgress(position + chunk.length, sizeBytes);
      });
    }
  }

  /**
   * Stores the first {@code sizeBytes} of a stream. A stream cannot be read again, so if the leader changes during the
   * upload, it fails with the code NOT_LEADER and nothing is published.
   */
  public SnapshotInfo publishSnapshot(String logName, long offset, String kind, InputStream content, long sizeBytes) {
    return publishSnapshot(logName, offset, kind, content, sizeBytes, "");
  }

  /**
   * Like {@link #publishSnapshot(String, long, String, InputStream, long)}, and publishes nothing unless {@code sha256}
   * is empty or the content's hexadecimal SHA-256.
   */
  public SnapshotInfo publishSnapshot(String logName, long offset, String kind, InputStream content, long sizeBytes,
      String sha256) {
    SnapshotChecksum.requireValid(sha256);
    return upload(logName, offset, kind, 0, sizeBytes, new SnapshotStreams.Source(content, sizeBytes, sha256));
  }

  /**
   * Publishes a snapshot that is kept at {@code uri}. The log does not check that it exists.
   *
   * @param sizeBytes the size, or 0 if it is unknown
   * @param sha256 lowercase hexadecimal, or empty if it is unknown
   */
  public SnapshotInfo publishExternalSnapshot(String logName, long offset, String kind, String uri, long sizeBytes,
      String sha256) {
    Command command = new SnapshotCommand.PublishExternalSnapshot(Arguments.requireOffset(offset),
        Arguments.requireSnapshotKind(kind), Names.requireValidText("uri", uri), sizeBytes, sha256);
    return client.commitCommand(logName, command, SnapshotResponse.SnapshotPublished.class).snapshot();
  }

  /** Returns the retained snapshots in the order of their offsets. */
  public List<SnapshotInfo> listSnapshots(String logName) {
    return client.queryLog(logName, new Query.ListSnapshots(), SnapshotResponse.SnapshotList.class).snapshots();
  }

  /** Returns the content of a stored snapshot, after checking its SHA-256. */
  public byte[] fetchSnapshot(String logName, long snapshotId) {
    Response.LogLocation location = client.resolveLog(logName);
    SnapshotInfo snapshot = findStoredSnapshot(location, snapshotId);
    if (snapshot.sizeBytes() > MAX_ARRAY_BYTES) {
      throw new IllegalArgumentException(
          "snapshot " + snapshotId + " has " + snapshot.sizeBytes() + " bytes, too many for an array; fetch to a file");
    }
    byte[] content = new byte[(int) snapshot.sizeBytes()];
    download(location, snapshot,
        (position, chunk) -> System.arraycopy(chunk, 0, content, (int) position, chunk.length));
    return content;
  }

  /**
   * Writes a stored snapshot to {@code file}, which is replaced only once the content has passed its SHA-256 check.
   * Returns after flushing the file and its directory.
   */
  public SnapshotInfo fetchSnapshot(String logName, long snapshotId, Path file) {
    return fetchSnapshot(logName, snapshotId, file, ProgressListener.NONE);
  }

  /** Like {@link #fetchSnapshot(String, long, Path)}, and reports progress. */
  public SnapshotInfo fetchSnapshot(String logName, long snapshotId, Path file, ProgressListener listener) {
    if (Files.exists(file) && !Files.isRegularFile(file)) {
      throw new IllegalArgumentException("output file " + Names.quote(file.toString()) + " is not a regular file");
    }
    Response.LogLocation location = client.resolveLog(logName);
    SnapshotInfo snapshot = findStoredSnapshot(location, snapshotId);
    try {
      Path target = Files.exists(file) ? file.toRealPath() : file;
      Path partialFile = target.resolveSibling(".tidemark-" + UUID.randomUUID() + ".partial");
      try {
        try (RandomAccessFile output = createReplacement(target, partialFile)) {
          download(location, snapshot, (position, chunk) -> {
            writeChunk(file, output, position, chunk);
            listener.onProgress(position + chunk.length, snapshot.sizeBytes());
          });
          output.getFD().sync();
        }
        Files.move(partialFile, target, StandardCopyOption.ATOMIC_MOVE);
        flushDirectory(target.toAbsolutePath().resolveSibling(""));
      } finally {
        Files.deleteIfExists(partialFile);
      }
    } catch (IOException e) {
      throw createFileException("write", file, e);
    }
    return snapshot;
  }

  /**
   * Writes a stored snapshot to the stream that {@code openOutput} returns for its manifest. The last chunk is written
   * only after the SHA-256 check, so a stream that has received all bytes has received the right ones.
   */
  public SnapshotInfo fetchSnapshot(String logName, long snapshotId, Function<SnapshotInfo, OutputStream> openOutput) {
    Response.LogLocation location = client.resolveLog(logName);
    SnapshotInfo snapshot = findStoredSnapshot(location, snapshotId);
    SnapshotStreams.Sink sink = new SnapshotStreams.Sink(openOutput.apply(snapshot));
    download(location, snapshot, sink);
    sink.writeHeldChunk();
    return snapshot;
  }

  /**
   * Creates an empty file that has the owner, permissions and access control list of {@code target}, if that exists.
   */
  private static RandomAccessFile createReplacement(Path target, Path replacement) throws IOException {
    if (!Files.exists(target)) {
      return new RandomAccessFile(replacement.toFile(), "rw");
    }
    // A copy is the only call of the JDK that carries over a POSIX access control list.
    File copy = Files.copy(target, replacement, StandardCopyOption.COPY_ATTRIBUTES).toFile();
    requireSameAccess(target, replacement);
    boolean wasReadOnly = !copy.canWrite() && copy.setWritable(true);
    RandomAccessFile output = new RandomAccessFile(copy, "rw");
    if (wasReadOnly) {
      copy.setWritable(false);
    }
    output.setLength(0);
    return output;
  }

  /** {@link Files#copy} ignores a failed fchown, and then skips fchmod. */
  private static void requireSameAccess(Path target, Path replacement) throws IOException {
    if (target.getFileSystem().supportedFileAttributeViews().contains("posix")
        && !describeAccess(replacement).equals(describeAccess(target))) {
      throw new IOException("it has " + describeAccess(target) + ", which this user cannot give to its replacement; "
          + "fetch as its owner and a member of its group, or to a new file");
    }
  }

  private static String describeAccess(Path file) throws IOException {
    PosixFileAttributes attributes = Files.readAttributes(file, PosixFileAttributes.class);
    return "owner " + attributes.owner().getName() + ", group " + attributes.group().getName() + " and mode "
        + PosixFilePermissions.toString(attributes.permissions());
  }

  /** Makes a rename durable. Only a POSIX file system can open a directory. */
  private static void flushDirectory(Path directory) throws IOException {
    if (directory.getFileSystem().supportedFileAttributeViews().contains("posix")) {
      try (FileChannel channel = FileChannel.open(directory)) {
        channel.force(true);
      }
    }
  }

  private SnapshotInfo upload(String logName, long offset, String kind, long leaderEpochId, long sizeBytes,
      SnapshotUpload.Source source) {
    SnapshotCommand.BeginSnapshot command = new SnapshotCommand.BeginSnapshot(Arguments.requireOffset(offset),
        Arguments.requireSnapshotKind(kind), sizeBytes,
        leaderEpochId == 0 ? client.findLeaderEpochId(logName) : leaderEpochId);
    CallerExecutor executor = new CallerExecutor();
    return executor.runUntilDone(
        new SnapshotUpload(client.async, client.resolveLog(logName), command, source, executor).start(), client);
  }

  private void download(Response.LogLocation location, SnapshotInfo snapshot, SnapshotDownload.Sink sink) {
    CallerExecutor executor = new CallerExecutor();
    executor.runUntilDone(new SnapshotDownload(client.async, location, snapshot, sink, executor).start(), client);
  }

  private SnapshotInfo findStoredSnapshot(Response.LogLocation location, long snapshotId) {
    String subject = "snapshot " + snapshotId + " of log " + Names.quote(location.name());
    SnapshotInfo snapshot = client.queryLog(location, new Query.ListSnapshots(), SnapshotResponse.SnapshotList.class)
        .snapshots().stream().filter(candidate -> candidate.snapshotId() == snapshotId).findFirst()
        .orElseThrow(() -> TidemarkException.of(ErrorCode.UNKNOWN_SNAPSHOT,
            subject + " does not exist or was removed; list the snapshots and choose another"));
    return switch (snapshot.form()) {
      case STORED -> snapshot;
      case EXTERNAL -> throw TidemarkException.of(ErrorCode.INVALID_ARGUMENT,
          subject + " is external; get it from " + Names.quote(snapshot.uri()));
      case POSITION -> throw TidemarkException.of(ErrorCode.INVALID_ARGUMENT,
          subject + " has no content; read from offset " + snapshot.offset());
    };
  }

  private static void writeChunk(Path file, RandomAccessFile output, long position, byte[] chunk) {
    try {
      output.seek(position);
      output.write(chunk);
      if ((position + chunk.length) / DOWNLOAD_FLUSH_BYTES > position / DOWNLOAD_FLUSH_BYTES) {
        output.getFD().sync();
      }
    } catch (IOException e) {
      throw createFileException("write", file, e);
    }
  }

  static UncheckedIOException createFileException(String action, Path file, IOException cause) {
    return new UncheckedIOException(
        "cannot " + action + " snapshot file " + Names.quote(file.toString()) + ": " + cause, cause);
  }
}
