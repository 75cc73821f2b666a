package io.tidemark.simulation.cluster;

import io.tidemark.simulation.disk.SimulatedFileSystem;
import io.tidemark.simulation.runtime.SimulatedProcess;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Records for the invariants when a node's disk was damaged, and when each replica may have lost durable entries. */
final class DamageTracker {
  private final SimulatedFileSystem fileSystem;
  private final LongSupplier nanoClock;
  private final LongFunction<Path> replicaPathResolver;
  /** The damaged files that no recovery has read since, each with the process that ran when it was damaged. */
  private final Map<Path, Optional<SimulatedProcess>> unrecoveredFiles = new TreeMap<>();
  private final Map<Long, Long> recoveryNanosByLogId = new TreeMap<>();
  /** When each file was last damaged. A replica's directory stands for its records in the shared segments. */
  private final Map<Path, Long> damageNanosByPath = new TreeMap<>();
  /** The files that were damaged while this process ran. In a shared segment, damage also hides later records. */
  private final Set<Path> filesDamagedInProcess = new TreeSet<>();
  private long lastDamageNanos = -1;
  private long lastReplacementNanos = -1;

  DamageTracker(SimulatedFileSystem fileSystem, LongSupplier nanoClock, LongFunction<Path> replicaPathResolver) {
    this.fileSystem = fileSystem;
    this.nanoClock = nanoClock;
    this.replicaPathResolver = replicaPathResolver;
  }

  long getLastDamageNanos() {
    return lastDamageNanos;
  }

  long getLastEntryLossNanos(long logId) {
    long lossNanos = Math.max(lastReplacementNanos, recoveryNanosByLogId.getOrDefault(logId, -1L));
    return damageNanosByPath.entrySet().stream().filter(damage -> isReplicaFile(damage.getKey(), logId))
        .mapToLong(Map.Entry::getValue).reduce(lossNanos, Math::max);
  }

  boolean hasUnrecoveredFiles() {
    return !unrecoveredFiles.isEmpty();
  }

  /** Records that the disk was erased or restored from an image. */
  void recordDiskReplacement() {
    lastDamageNanos = nanoClock.getAsLong();
    lastReplacementNanos = lastDamageNanos;
  }

  /** Must precede the change of {@code file}. {@code process} is null if the node is stopped. */
  void recordFileDamage(Path file, @Nullable SimulatedProcess process) {
    lastDamageNanos = nanoClock.getAsLong();
    recordDamagedPath(file, process);
    recordLoggedReplicas(file, process);
    if (process != null) {
      filesDamagedInProcess.add(file);
    }
  }

  /** The first recovery after damage truncates the log there, which also loses the entries that were flushed since. */
  void recordRecoveringReplica(long logId) {
    if (unrecoveredFiles.keySet().stream().anyMatch(file -> isReplicaFile(file, logId))) {
      recoveryNanosByLogId.put(logId, nanoClock.getAsLong());
    }
  }

  /** A running replica has recovered the files that were damaged before {@code process} started. */
  void recordRunningReplica(long logId, @Nullable SimulatedProcess process) {
    unrecoveredFiles.entrySet()
        .removeIf(file -> isReplicaFile(file.getKey(), logId) && !file.getValue().equals(Optional.ofNullable(process)));
  }

  void recordProcessEnd(@Nullable SimulatedProcess process) {
    filesDamagedInProcess.forEach(file -> recordLoggedReplicas(file, process));
    filesDamagedInProcess.clear();
  }

  private boolean isReplicaFile(Path file, long logId) {
    return file.startsWith(replicaPathResolver.apply(logId));
  }

  private void recordLoggedReplicas(Path file, @Nullable SimulatedProcess process) {
    SharedSegmentInspection.findLoggedLogIds(fileSystem, file)
        .forEach(logId -> recordDamagedPath(replicaPathResolver.apply(logId), process));
  }

  private void recordDamagedPath(Path path, @Nullable SimulatedProcess process) {
    unrecoveredFiles.put(path, Optional.ofNullable(process));
    damageNanosByPath.put(path, nanoClock.getAsLong());
  }
}
