package io.tidemark.storage.shared;

import io.tidemark.protocol.FormatVersion;
import io.tidemark.storage.fs.FileSystem;
import io.tidemark.storage.io.FileFormat;
import io.tidemark.storage.io.FileOperations;
import io.tidemark.storage.io.MirroredFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;

/**
 * Tells which of a replica's records in the shared segments are part of its log: those whose epoch is listed here, up
 * to the byte position at which that epoch ends. An epoch ends durably before entries are truncated, so that no restart
 * brings them back. The file belongs to a generation, and ids are random, so a replaced generation, a replica that is
 * created again and a lost file all leave no valid record.
 */
public record SharedEpochs(Map<Integer, Long> endPositionsById) {
  public static final SharedEpochs NONE = new SharedEpochs(Map.of());

  /** An epoch takes 12 bytes of a block. */
  private static final int MAX_EPOCH_COUNT = 256;
  private static final long OPEN_END_POSITION = Long.MAX_VALUE;
  private static final FileFormat<SharedEpochs> FORMAT =
      new FileFormat<>("TMSE", SharedEpochs.class, FormatVersion.V3);
  private static final String FILE_NAME = "shared-epochs";

  /** Reads the file, and repairs a damaged copy. */
  public static SharedEpochs recoverFile(FileSystem fileSystem, Path generationPath) throws IOException {
    FileOperations.unshareFile(fileSystem, generationPath.resolve(FILE_NAME));
    return getFile(fileSystem, generationPath).recoverValue().orElse(NONE);
  }

  /** Durably overwrites the file, which needs no free space. */
  public void updateFile(FileSystem fileSystem, Path generationPath) throws IOException {
    getFile(fileSystem, generationPath).writeValue(this);
  }

  /** Like {@link #updateFile}, for a file that may not exist yet. */
  public void writeFile(FileSystem fileSystem, Path generationPath) throws IOException {
    updateFile(fileSystem, generationPath);
    fileSystem.flushDirectory(generationPath);
  }

  /** Returns whether the file has room for another epoch. */
  public boolean canOpenEpoch() {
    return endPositionsById.size() < MAX_EPOCH_COUNT;
  }

  /** Returns the epoch that takes new entries, if there is one. */
  public OptionalInt findOpenEpoch() {
    return endPositionsById.keySet().stream().mapToInt(Integer::intValue)
        .filter(id -> getEndPosition(id) == OPEN_END_POSITION).findFirst();
  }

  /** Returns these epochs with the open epoch {@code id}. */
  public SharedEpochs withOpenEpoch(int id) {
    Map<Integer, Long> extended = new TreeMap<>(endPositionsById);
    extended.put(id, OPEN_END_POSITION);
    return new SharedEpochs(extended);
  }

  /** Returns these epochs, each ending at {@code endPosition} or before. */
  public SharedEpochs closeAt(long endPosition) {
    Map<Integer, Long> closed = new TreeMap<>(endPositionsById);
    closed.replaceAll((_, position) -> Math.min(position, endPosition));
    return new SharedEpochs(closed);
  }

  /** Omits the epochs of which {@code index} has no entry. No flush of the log may be in progress. */
  public SharedEpochs retainUsedEpochs(SharedLogIndex index) {
    Map<Integer, Long> used = new TreeMap<>(endPositionsById);
    used.keySet().retainAll(index.listUsedEpochs());
    return new SharedEpochs(used);
  }

  /** Returns the byte position up to which the records of the epoch are valid; 0 for an unknown epoch. */
  long getEndPosition(int id) {
    return endPositionsById.getOrDefault(id, 0L);
  }

  private static MirroredFile<SharedEpochs> getFile(FileSystem fileSystem, Path generationPath) {
    return new MirroredFile<>(fileSystem, generationPath.resolve(FILE_NAME), FORMAT);
  }
}
