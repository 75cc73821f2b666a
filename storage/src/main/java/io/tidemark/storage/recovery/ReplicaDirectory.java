package io.tidemark.storage.recovery;

import io.tidemark.core.log.HardState;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.log.RaftSnapshot;
import io.tidemark.storage.fs.FileSystem;
import io.tidemark.storage.io.FileFormat;
import io.tidemark.storage.io.FileOperations;
import io.tidemark.storage.io.MirroredFile;
import io.tidemark.storage.io.StorageContext;
import io.tidemark.storage.segment.LogDirectory;
import io.tidemark.storage.shared.SharedLogIndex;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates and recovers the files of one replica. */
public record ReplicaDirectory(StorageContext context, Path path) {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaDirectory.class);
  private static final FileFormat<LogDescriptor> DESCRIPTOR_FORMAT = new FileFormat<>("TMLD", LogDescriptor.class);
  private static final FileFormat<HardState> HARD_STATE_FORMAT = new FileFormat<>("TMHS", HardState.class);

  public Path getBlobPath() {
    return path.resolve("blobs");
  }

  public Optional<LogDescriptor> readDescriptor() throws IOException {
    return DESCRIPTOR_FORMAT.readFile(context.fileSystem(), getDescriptorPath());
  }

  /** Creates a replica with an empty log. */
  public void createFiles(LogDescriptor descriptor, HardState hardState) throws IOException {
    createFiles(descriptor, hardState, RaftSnapshot.createInitial(descriptor.firstOffset()));
  }

  /** Atomically and durably creates the directory of a replica whose log ends at {@code initial}. */
  public void createFiles(LogDescriptor descriptor, HardState hardState, RaftSnapshot initial) throws IOException {
    FileSystem fileSystem = context.fileSystem();
    ReplicaDirectory temporary = new ReplicaDirectory(context, FileOperations.getTemporaryPath(path));
    FileOperations.deleteRecursively(fileSystem, temporary.path);
    fileSystem.createDirectory(temporary.path);
    fileSystem.createDirectory(temporary.getBlobPath());
    temporary.getHardStateFile().writeValue(hardState);
    new LogDirectory(fileSystem, temporary.path, 0, 0, initial).createFiles(initial);
    DESCRIPTOR_FORMAT.writeFile(fileSystem, temporary.getDescriptorPath(), descriptor);
    FileOperations.renameDurably(fileSystem, temporary.path, path);
  }

  /** Atomically and durably removes the replica, then frees its space. */
  public void deleteFiles() throws IOException {
    FileOperations.deleteAtomically(context.fileSystem(), path);
  }

  /** Also removes from {@code sharedIndex} the entries that are not part of the recovered generation. */
  public RecoveredReplica recoverFiles(LogDescriptor descriptor, SharedLogIndex sharedIndex) throws IOException {
    FileSystem fileSystem = context.fileSystem();
    TreeSet<Long> generations = LogDirectory.parseIndexes(FileOperations.recoverDirectory(fileSystem, path),
        LogDirectory.GENERATION_SUFFIX);
    if (!readDescriptor().equals(Optional.of(descriptor))) {
      DESCRIPTOR_FORMAT.writeFile(fileSystem, getDescriptorPath(), descriptor);
    }
    FileOperations.createDirectories(fileSystem, getBlobPath());
    FileOperations.unshareFile(fileSystem, getHardStateFile().file());
    Optional<HardState> stored = getHardStateFile().recoverValue();
    HardState hardState = stored.isPresent() ? stored.get() : markLost("its hard state is unreadable");
    RaftSnapshot initial = RaftSnapshot.createInitial(descriptor.firstOffset());
    long generation = generations.isEmpty() ? 0 : generations.last();
    Optional<RecoveredReplica> replica = generations.isEmpty()
        ? Optional.empty()
        : recoverGeneration(generation, hardState, initial, sharedIndex);
    if (replica.isEmpty()) {
      // The flag is durable before the log is emptied, so a crash in between cannot hide the loss.
      hardState = markLost("it has no usable checkpoint");
      generation++;
      new LogDirectory(fileSystem, path, generation, 0, initial).createFiles(initial);
      replica = recoverGeneration(generation, hardState, initial, sharedIndex);
    }
    for (long replaced : generations.headSet(generation)) {
      FileOperations.deleteRecursively(fileSystem, LogDirectory.getGenerationPath(path, replaced));
    }
    return replica.orElseThrow();
  }

  private Optional<RecoveredReplica> recoverGeneration(long generation, HardState hardState, RaftSnapshot initial,
      SharedLogIndex sharedIndex)
      throws IOException {
    LogRecovery recovery = new LogRecovery(context, path, generation, initial, sharedIndex);
    return recovery.recoverLog(hardState)
        .map(log -> new RecoveredReplica(getHardStateFile(), recovery.getDirectory(), log));
  }

  private HardState markLost(String reason) throws IOException {
    LOGGER.warn("The replica in {} has lost its state, because {}; it will recover from its peers", path, reason);
    getHardStateFile().writeValue(HardState.LOST);
    context.fileSystem().flushDirectory(path);
    return HardState.LOST;
  }

  private Path getDescriptorPath() {
    return path.resolve("descriptor");
  }

  private MirroredFile<HardState> getHardStateFile() {
    return new MirroredFile<>(context.fileSystem(), path.resolve("hard-state"), HARD_STATE_FORMAT);
  }
}
