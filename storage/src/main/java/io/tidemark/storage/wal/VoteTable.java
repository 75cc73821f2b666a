package io.tidemark.storage.wal;

import io.tidemark.core.log.HardState;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.storage.fs.DiskFullException;
import io.tidemark.storage.fs.FileSystem;
import io.tidemark.storage.io.FileFormat;
import io.tidemark.storage.io.FileOperations;
import io.tidemark.storage.io.MirroredFile;
import io.tidemark.storage.io.SerialExecutor;
import io.tidemark.storage.io.StorageContext;
import io.tidemark.storage.recovery.RecoveredReplica;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the terms and votes of many replicas durable with one write, so that the elections after a node's failure share
 * their flushes. A replica's term and vote are the newer of its row here and its own hard state file. See
 * journal/decisions/127-node-failure-as-one-event.md. Thread-safe.
 */
public final class VoteTable {
  private static final Logger LOGGER = LoggerFactory.getLogger(VoteTable.class);
  private static final FileFormat<Rows> FORMAT = new FileFormat<>("TMVT", Rows.class, FormatVersion.V3);
  private static final int COPY_BYTES = 32 << 10;
  /** A row takes at most 24 bytes. Further replicas write their own files. */
  private static final int MAX_ROW_COUNT = 1_350;

  record Row(long term, boolean voted) {}

  record Rows(Map<Long, Row> byLogId) {}

  private final MirroredFile<Rows> file;
  private final Executor executor;
  /** Held during a write, which no event loop may wait for. */
  private final Object fileLock = new Object();
  private final Map<Long, Row> rows = new TreeMap<>();
  private List<Consumer<@Nullable IOException>> callbacks = new ArrayList<>();
  private volatile Map<Long, Row> durableRows = Map.of();
  private volatile boolean enabled;

  /** Recovers or creates the file, and keeps the rows of the logs that {@code isStored} accepts. */
  public VoteTable(StorageContext context, Path path, boolean isEnabled, Predicate<Long> isStored) throws IOException {
    FileSystem fileSystem = context.fileSystem();
    file = new MirroredFile<>(fileSystem, path, FORMAT, COPY_BYTES);
    executor = new SerialExecutor(context.writeExecutor(), () -> true);
    FileOperations.unshareFile(fileSystem, path);
    Optional<Rows> stored = recoverRows();
    enabled = isEnabled;
    if (stored.isPresent()) {
      durableRows = stored.get().byLogId();
      rows.putAll(durableRows);
      rows.keySet().removeIf(isStored.negate());
    } else if (isEnabled) {
      if (fileSystem.exists(path)) {
        LOGGER.warn("{} is unreadable; replicas that lack a vote will rejoin their logs", path);
      }
      try {
        file.writeValue(new Rows(Map.of()));
        fileSystem.flushDirectory(path.resolveSibling(""));
      } catch (DiskFullException _) {
        // A full disk must still store votes, which the replicas' own files can do.
        enabled = false;
        FileOperations.deleteRecursively(fileSystem, path);
      }
    }
  }

  /**
   * Starts to make {@code next} durable, unless it changes more than the term and the vote or the table has no room.
   *
   * @param onDone called on any thread with null once it is durable, or else with the failure
   */
  public synchronized boolean trySave(long logId, HardState previous, HardState next,
      Consumer<@Nullable IOException> onDone) {
    if (!enabled || next.lost() || !previous.withVote(next.term(), next.voted()).equals(next)
        || (rows.size() == MAX_ROW_COUNT && !rows.containsKey(logId))) {
      return false;
    }
    rows.put(logId, new Row(next.term(), next.voted()));
    callbacks.add(onDone);
    if (callbacks.size() == 1) {
      executor.execute(this::writeQueuedRows);
    }
    return true;
  }

  /**
   * Moves the log's row into the replica's own file, and returns the replica with that state. Blocks. A row of an
   * earlier replica is deleted instead: its term may belong to a discarded history.
   */
  public RecoveredReplica recoverVote(long logId, RecoveredReplica replica) throws IOException {
    Row row = durableRows.get(logId);
    HardState state = replica.log().hardState();
    RecoveredReplica recovered = replica;
    if (row != null && state.lost()) {
      removeRow(logId);
      writeRows();
    } else if (row != null
        && (row.term() > state.term() || (row.term() == state.term() && row.voted() && !state.voted()))) {
      HardState merged = state.withVote(row.term(), row.voted());
      replica.hardStateFile().writeValue(merged);
      recovered =
          new RecoveredReplica(replica.hardStateFile(), replica.directory(), replica.log().withHardState(merged));
    }
    // Another log's vote can rewrite the table at any time, so the row stays until the replica's file is durable.
    removeRow(logId);
    return recovered;
  }

  /** Frees the row of a replica that is closed. */
  public synchronized void removeRow(long logId) {
    rows.remove(logId);
  }

  /** An interrupted creation leaves one copy without rows. It holds no vote, so a full disk need not complete it. */
  private Optional<Rows> recoverRows() throws IOException {
    try {
      return file.recoverValue();
    } catch (DiskFullException e) {
      if (file.readFirstCopy().filter(copy -> copy.byLogId().isEmpty()).isEmpty()) {
        throw e;
      }
      FileOperations.deleteRecursively(file.fileSystem(), file.file());
      return Optional.empty();
    }
  }

  private void writeQueuedRows() {
    List<Consumer<@Nullable IOException>> batch = takeCallbacks();
    IOException failure = null;
    try {
      writeRows();
    } catch (IOException | RuntimeException | Error e) {
      enabled = false;
      failure = e instanceof IOException cause ? cause : new IOException("writing " + file.file() + " failed: " + e, e);
    }
    for (Consumer<@Nullable IOException> callback : batch) {
      callback.accept(failure);
    }
  }

  private void writeRows() throws IOException {
    synchronized (fileLock) {
      if (!enabled) {
        // A failed write may have left only the copy that is overwritten first.
        file.recoverValue();
      }
      Map<Long, Row> current = copyRows();
      file.writeValue(new Rows(current));
      durableRows = current;
    }
  }

  private synchronized List<Consumer<@Nullable IOException>> takeCallbacks() {
    List<Consumer<@Nullable IOException>> batch = callbacks;
    callbacks = new ArrayList<>();
    return batch;
  }

  private synchronized Map<Long, Row> copyRows() {
    return new TreeMap<>(rows);
  }
}
