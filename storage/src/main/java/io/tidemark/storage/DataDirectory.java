package io.tidemark.storage;

import io.tidemark.core.log.HardState;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.log.LogTail;
import io.tidemark.core.log.RaftSnapshot;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.model.Membership;
import io.tidemark.storage.fs.FileSystem;
import io.tidemark.storage.io.FileFormat;
import io.tidemark.storage.io.FileOperations;
import io.tidemark.storage.io.MirroredFile;
import io.tidemark.storage.io.StorageContext;
import io.tidemark.storage.io.StorageListener;
import io.tidemark.storage.recovery.RecoveredReplica;
import io.tidemark.storage.recovery.ReplicaDirectory;
import io.tidemark.storage.segment.IndexCache;
import io.tidemark.storage.segment.SegmentWriteBack;
import io.tidemark.storage.shared.SharedEpochs;
import io.tidemark.storage.shared.SharedFlushOptions;
import io.tidemark.storage.shared.SharedLogIndex;
import io.tidemark.storage.shared.SharedSegments;
import io.tidemark.storage.wal.VoteTable;
import io.tidemark.storage.wal.WalReplay;
import io.tidemark.storage.write.EpochPlanner;
import io.tidemark.storage.write.FlushRouter;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's directory, locked against other processes. All methods block. Calls for different logs may run concurrently;
 * a replica must be closed before it is opened again or deleted.
 */
public final class DataDirectory implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(DataDirectory.class);
  private static final FileFormat<Identity> IDENTITY_FORMAT =
      new FileFormat<>("TMID", Identity.class, FormatVersion.CURRENT);
  private static final String IDENTITY_NAME = "identity";
  private static final String LOCK_NAME = "lock";
  /** What a new volume, or a crash while the identity is created, leaves in a directory that counts as empty. */
  private static final Set<String> IGNORED_NAMES = Set.of("lost+found", LOCK_NAME,
      IDENTITY_NAME + FileOperations.TEMPORARY_SUFFIX);

  /** The node that a directory belongs to, and the newest format of the releases that have opened it. */
  record Identity(String clusterId, int nodeId, int formatVersion) {}

  private final StorageContext context;
  private final int nodeId;
  private final Path logsPath;
  private final Closeable lock;
  private final boolean wasEmpty;
  private final boolean reuseSegments;
  private final long capacityBytes;
  private final HostedLogIds history;
  private final Tombstones tombstones;
  private final WalReplay walReplay;
  private final VoteTable voteTable;
  private final SharedSegments sharedSegments;
  private final Map<Long, Long> initialBytesByLogId = new HashMap<>();
  private final IndexCache indexCache = new IndexCache();
  /** Discarded files are deleted while their replica runs, which can overlap with its removal. */
  private final Object discardedFilesLock = new Object();

  private DataDirectory(StorageContext context, Path root, Identity identity, Closeable lock, boolean reuseSegments,
      SharedFlushOptions sharedFlushOptions) throws IOException {
    FileSystem fileSystem = context.fileSystem();
    this.context = context;
    this.logsPath = root.resolve("logs");
    this.nodeId = identity.nodeId();
    this.lock = lock;
    this.reuseSegments = reuseSegments;
    this.wasEmpty = !fileSystem.exists(root.resolve(IDENTITY_NAME));
    if (wasEmpty) {
      FileOperations.flushAncestors(fileSystem, root);
      Path temporary = FileOperations.getTemporaryPath(root.resolve(IDENTITY_NAME));
      new MirroredFile<>(fileSystem, temporary, IDENTITY_FORMAT).writeValue(identity);
      fileSystem.rename(temporary, root.resolve(IDENTITY_NAME));
    } else {
      checkIdentity(fileSystem, root, identity);
    }
    fileSystem.flushDirectory(root);
    FileOperations.createDirectories(fileSystem, logsPath);
    this.tombstones = new Tombstones(fileSystem, logsPath, FileOperations.recoverDirectory(fileSystem, logsPath));
    this.history = new HostedLogIds(fileSystem, root.resolve("highest-log-id"));
    this.capacityBytes = fileSystem.getCapacityBytes(root);
    Set<String> replicaNames = Set.copyOf(fileSystem.listDirectory(logsPath));
    for (long logId : listLogIds()) {
      initialBytesByLogId.put(logId, FileOperations.measureBytes(fileSystem, getReplicaDirectory(logId).path()));
    }
    Predicate<Long> isStored = logId -> replicaNames.contains(Long.toString(logId));
    walReplay = new WalReplay(context, root.resolve("wal"), isStored);
    voteTable = new VoteTable(context, root.resolve("wal").resolve("votes"),
        sharedFlushOptions.mode() != SharedFlushOptions.Mode.OFF, isStored);
    sharedSegments =
        new SharedSegments(context, root.resolve("shared"), sharedFlushOptions.limitToDisk(capacityBytes), isStored);
  }

  /**
   * Opens the directory, and creates its identity if it is missing or empty.
   *
   * @throws IOException if another process uses it, or it belongs to another cluster, node, release or program
   */
  public static DataDirectory open(StorageContext context, Path root, String clusterId, int nodeId) throws IOException {
    return open(context, root, clusterId, nodeId, true, SharedFlushOptions.DISABLED);
  }

  /** Like the other {@code open}; without {@code reuseSegments}, every segment gets a newly allocated file. */
  public static DataDirectory open(StorageContext context, Path root, String clusterId, int nodeId,
      boolean reuseSegments, SharedFlushOptions sharedFlushOptions) throws IOException {
    FileSystem fileSystem = context.fileSystem();
    Path absoluteRoot = root.toAbsolutePath();
    FileOperations.createDirectories(fileSystem, absoluteRoot);
    List<String> names = fileSystem.listDirectory(absoluteRoot);
    Optional<String> foreignName = names.stream().filter(name -> !IGNORED_NAMES.contains(name)).findFirst();
    if (foreignName.isPresent() && !names.contains(IDENTITY_NAME)) {
      throw new IOException("data directory " + absoluteRoot + " has no identity file but contains "
          + Names.quote(foreignName.get()) + "; use an empty directory");
    }
    Closeable lock = fileSystem.tryLock(absoluteRoot.resolve(LOCK_NAME)).orElseThrow(() -> new IOException(
        "data directory " + absoluteRoot + " is in use by another process; stop it or use another directory"));
    try {
      return new DataDirectory(context, absoluteRoot, new Identity(clusterId, nodeId, FormatVersion.CURRENT), lock,
          reuseSegments, sharedFlushOptions);
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  /** Returns whether the identity was created when the directory was opened. */
  public boolean wasEmpty() {
    return wasEmpty;
  }

  /** Returns the space that the directory occupied when it was opened, plus the free space at that time. */
  public long getCapacityBytes() {
    return capacityBytes;
  }

  /** Lets the shared segments use a part of the space that the logs leave unused. */
  public void setUnusedSpace(LongSupplier getUnusedBytes) {
    sharedSegments.setUnusedSpace(getUnusedBytes);
  }

  /** Returns the size that the log's files had when the directory was opened. Does not block. */
  public long getInitialBytes(long logId) {
    return initialBytesByLogId.getOrDefault(logId, 0L);
  }

  /** Returns whether the file system has too little free space for a replica to continue. */
  public boolean isDiskFull() throws IOException {
    return !context.fileSystem().hasCapacity(logsPath, FileSystem.MIN_FREE_BYTES);
  }

  public long getFreeBytes() throws IOException {
    return context.fileSystem().getFreeBytes(logsPath);
  }

  /** Returns the descriptors of the stored replicas by ascending log id, without those that are unreadable. */
  public List<LogDescriptor> listReplicas() throws IOException {
    List<LogDescriptor> descriptors = new ArrayList<>();
    for (String name : context.fileSystem().listDirectory(logsPath)) {
      if (name.matches("-?\\d+")) {
        new ReplicaDirectory(context, logsPath.resolve(name)).readDescriptor()
            .filter(descriptor -> name.equals(Long.toString(descriptor.logId()))).ifPresentOrElse(descriptors::add,
                () -> LOGGER.warn("Skipping {}, whose descriptor is unreadable", logsPath.resolve(name)));
      }
    }
    descriptors.sort(Comparator.comparingLong(LogDescriptor::logId));
    return descriptors;
  }

  /** Records that every log with a creation version above {@code logId} is created after this directory was opened. */
  public void recordNewestLog(long logId) throws IOException {
    history.recordFounding(logId);
  }

  /** Returns the ids of the logs that have a replica here, readable or not, or a tombstone. */
  public List<Long> listLogIds() throws IOException {
    return context.fileSystem().listDirectory(logsPath).stream().map(name -> name.split("\\.", 2)[0])
        .filter(prefix -> prefix.matches("\\d{1,18}")).map(Long::valueOf).distinct().toList();
  }

  /** Returns whether the log has a replica here, readable or not. */
  public boolean containsReplica(long logId) throws IOException {
    return context.fileSystem().exists(getReplicaDirectory(logId).path());
  }

  /** Returns whether the log was created with a voter on this node, and this directory has never had that replica. */
  public boolean isNewFounder(LogDescriptor descriptor) throws IOException {
    return descriptor.membership().isFounder(nodeId)
        && history.isNew(LogDescriptor.getCreationVersion(descriptor.logId())) && !containsReplica(descriptor.logId());
  }

  /**
   * Atomically and durably creates a replica with an empty log.
   *
   * @throws FileAlreadyExistsException if the log has a replica here, which stays unchanged
   */
  public void createReplica(LogDescriptor descriptor, HardState hardState) throws IOException {
    createReplica(descriptor, hardState, RaftSnapshot.createInitial(descriptor.firstOffset()));
  }

  /** Creates a replica whose log ends at {@code initial}. */
  public void createReplica(LogDescriptor descriptor, HardState hardState, RaftSnapshot initial) throws IOException {
    ReplicaDirectory replica = getReplicaDirectory(descriptor.logId());
    if (context.fileSystem().exists(replica.path())) {
      throw new FileAlreadyExistsException(replica.path().toString(), null, "the log already has a replica here");
    }
    replica.createFiles(descriptor, hardState, initial);
    history.recordFounding(LogDescriptor.getCreationVersion(descriptor.logId()));
  }

  /**
   * Recovers a replica. One that has no readable hard state or no usable checkpoint durably gets {@link HardState#LOST}
   * and keeps whatever log is intact. So does a missing one, unless {@link #isNewFounder} and the log starts
   * empty; the founder of a restored log needs {@link #createReplica}.
   */
  public ReplicaStore openReplica(LogDescriptor descriptor, Executor eventLoop, StorageListener listener)
      throws IOException {
    ReplicaDirectory replica = getReplicaDirectory(descriptor.logId());
    long creationVersion = LogDescriptor.getCreationVersion(descriptor.logId());
    if (!context.fileSystem().exists(replica.path())) {
      replica.createFiles(descriptor,
          isNewFounder(descriptor) && !descriptor.isRestored() ? HardState.FOUNDING : HardState.LOST);
    }
    history.recordOpening(creationVersion);
    long logId = descriptor.logId();
    SharedLogIndex sharedIndex = sharedSegments.getIndex(logId);
    RecoveredReplica recovered = walReplay.recoverReplica(replica, descriptor, sharedIndex);
    SharedEpochs epochs = removeEntriesAfterTail(recovered, sharedIndex);
    recovered = voteTable.recoverVote(logId, recovered);
    var shared = new FlushRouter.SharedStorage(sharedSegments, voteTable, sharedIndex,
        new EpochPlanner(sharedIndex, epochs, context.drawSeed()));
    return new ReplicaStore(replica, recovered, indexCache, reuseSegments, logId, shared, eventLoop, listener);
  }

  /**
   * Atomically and durably renames a replica's directory, so that the replica next opens empty. Its files stay until
   * {@link #deleteDiscardedFiles}. If those of an earlier call remain, this incomplete copy is deleted.
   */
  public void discardReplica(LogDescriptor descriptor) throws IOException {
    long logId = descriptor.logId();
    ReplicaDirectory replica = getReplicaDirectory(logId);
    if (containsReplica(logId) && !containsDiscardedFiles(logId)) {
      // The shared segments may hold the only local copy of some entries.
      SharedLogIndex sharedIndex = sharedSegments.getIndex(logId);
      RecoveredReplica recovered =
          walReplay.recoverReplica(replica, replica.readDescriptor().orElse(descriptor), sharedIndex);
      removeEntriesAfterTail(recovered, sharedIndex);
      voteTable.recoverVote(logId, recovered);
      sharedIndex.readAllEntries(new SegmentWriteBack(context, recovered.directory())::writeEntries);
      FileOperations.renameDurably(context.fileSystem(), replica.path(), getDiscardedPath(logId));
    } else {
      replica.deleteFiles();
    }
    releaseEntries(logId);
  }

  public boolean containsDiscardedFiles(long logId) throws IOException {
    return context.fileSystem().exists(getDiscardedPath(logId));
  }

  /** Returns the size of the files that {@link #discardReplica} has kept, or 0. */
  public long measureDiscardedBytes(long logId) throws IOException {
    return FileOperations.measureBytes(context.fileSystem(), getDiscardedPath(logId));
  }

  /** Atomically and durably removes the files that {@link #discardReplica} has kept, if there are any. */
  public void deleteDiscardedFiles(long logId) throws IOException {
    synchronized (discardedFilesLock) {
      FileOperations.deleteAtomically(context.fileSystem(), getDiscardedPath(logId));
    }
  }

  /** Atomically and durably removes a replica. Does nothing if it is missing. */
  public void deleteReplica(long logId) throws IOException {
    deleteDiscardedFiles(logId);
    getReplicaDirectory(logId).deleteFiles();
    voteTable.removeRow(logId);
    releaseEntries(logId);
  }

  /** Atomically and durably replaces a replica, which may be missing, by a tombstone. */
  public void retireReplica(long logId, Membership removal) throws IOException {
    deleteDiscardedFiles(logId);
    tombstones.replaceReplica(getReplicaDirectory(logId).path(), logId, removal.index());
    voteTable.removeRow(logId);
    releaseEntries(logId);
  }

  /** Returns whether {@code descriptor} is older than the removal of this node's replica. Does not block. */
  public boolean isRetired(LogDescriptor descriptor) {
    return descriptor.membership().index() < tombstones.getRemovalIndex(descriptor.logId());
  }

  /** Removes the tombstone of a log that was deleted. Does nothing if there is none. */
  public void deleteTombstone(long logId) throws IOException {
    tombstones.deleteTombstone(logId);
  }

  /** Releases the lock. The caller closes the replicas first. */
  @Override
  public void close() throws IOException {
    try (lock) {
      sharedSegments.close();
    }
  }

  /**
   * Shared segments may hold entries after a write that did not finish, or after damage. None may continue, or hide,
   * the entries that replace them. Returns the epochs that remain.
   */
  private SharedEpochs removeEntriesAfterTail(RecoveredReplica replica, SharedLogIndex sharedIndex) throws IOException {
    LogTail tail = replica.log().tail();
    replica.directory().truncateSuffix(tail);
    SharedEpochs epochs = sharedIndex.getEpochs();
    if (sharedIndex.findLoggedEndPosition(epochs) > tail.bytePosition()) {
      epochs = epochs.closeAt(tail.bytePosition());
      epochs.updateFile(context.fileSystem(), replica.directory().getPath());
      sharedIndex.applyEpochs(epochs);
    }
    return epochs;
  }

  private void releaseEntries(long logId) throws IOException {
    sharedSegments.removeLog(logId);
    walReplay.removeLog(logId);
  }

  private ReplicaDirectory getReplicaDirectory(long logId) {
    return new ReplicaDirectory(context, logsPath.resolve(Long.toString(logId)));
  }

  private Path getDiscardedPath(long logId) {
    return logsPath.resolve(logId + ".discarded");
  }

  private static void checkIdentity(FileSystem fileSystem, Path root, Identity expected) throws IOException {
    Path file = root.resolve(IDENTITY_NAME);
    MirroredFile<Identity> identityFile = new MirroredFile<>(fileSystem, file, IDENTITY_FORMAT);
    Identity actual = identityFile.recoverValue()
        .orElseThrow(() -> new IOException(file + " is damaged or belongs to another program; "
            + "start the node with an empty data directory, which it fills from its peers"));
    if (!actual.clusterId().equals(expected.clusterId()) || actual.nodeId() != expected.nodeId()) {
      throw new IOException("data directory " + root + " belongs to node " + actual.nodeId() + " of cluster "
          + Names.quote(actual.clusterId()) + ", not to node " + expected.nodeId() + " of cluster "
          + Names.quote(expected.clusterId()) + "; correct the configuration or use another directory");
    }
    if (actual.formatVersion() < expected.formatVersion()) {
      // From here on older releases refuse the directory, so they never misread what this one stores.
      FileOperations.unshareFile(fileSystem, file);
      identityFile.writeValue(expected);
    }
  }
}
