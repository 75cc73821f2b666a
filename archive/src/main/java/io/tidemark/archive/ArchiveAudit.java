package io.tidemark.archive;

import io.tidemark.archive.store.ArchiveException;
import io.tidemark.protocol.Partitions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Verifies the selected instances of an archive that may be in use, and tells damage from objects that a cut has
 * deleted. Its methods block, and throw {@link ArchiveException} only if the store is unavailable.
 */
public final class ArchiveAudit {
  /** Each repetition follows a new manifest, so only a log that is cut faster than it is read needs them all. */
  private static final int MAX_ATTEMPT_COUNT = 10;

  /** Receives the outcome for each instance. */
  public interface Listener {
    void onVerified(ArchiveVerifier.Report report);

    /** The pin of {@code keys} was removed, as after a drill, and its source has since deleted what it refers to. */
    void onAbandoned(ArchiveKeys keys);

    void onDamaged(String logName, ArchiveException damage);
  }

  private record PartitionId(String clusterId, long logId) {}

  private final ArchiveReader reader;
  private final InstanceSelector selector;
  private final Listener listener;

  public ArchiveAudit(ArchiveReader reader, InstanceSelector selector, Listener listener) {
    this.reader = reader;
    this.selector = selector;
    this.listener = listener;
  }

  /**
   * Verifies all logs, or the partitions of one, or one partition.
   *
   * @param name empty for all logs
   */
  public void verifyLogs(Optional<String> name) {
    List<Manifest> partitions = new ArrayList<>();
    for (String logName : listLogNames(name)) {
      try {
        for (Manifest manifest : selector.listManifests(logName)) {
          verifyInstance(manifest);
          if (manifest.descriptor().partitionCount() > 0 && !name.equals(Optional.of(logName))) {
            partitions.add(manifest);
          }
        }
      } catch (ArchiveException e) {
        listener.onDamaged(logName, e.requireDamage());
      }
    }
    verifyCompleteness(partitions);
    if (name.isEmpty()) {
      SiteAccess.verifyObjects(reader.getStore(), damage -> listener.onDamaged(SiteAccess.DIRECTORY, damage));
    }
  }

  private List<String> listLogNames(Optional<String> name) {
    return reader.listLogNames().stream().filter(
        logName -> name.map(only -> only.equals(logName) || only.equals(Partitions.getLogName(logName))).orElse(true))
        .toList();
  }

  private void verifyInstance(Manifest listed) {
    Manifest manifest = listed;
    for (int attemptCount = 1;; attemptCount++) {
      try {
        var _ = reader.findRestorePoint(manifest);
        listener.onVerified(ArchiveVerifier.verifyInstance(reader, manifest));
        return;
      } catch (ArchiveException e) {
        boolean isMissing = e.requireDamage().getKind() == ArchiveException.Kind.MISSING;
        Optional<Manifest> newest = reader.findManifest(manifest.keys());
        if (newest.isEmpty()) {
          return; // The instance was retired meanwhile.
        }
        if (isMissing && attemptCount < MAX_ATTEMPT_COUNT && mayHaveExpired(manifest, newest.get())) {
          manifest = newest.get();
          continue;
        }
        if (isMissing && !selector.isNamed(manifest) && isAbandoned(manifest)) {
          listener.onAbandoned(manifest.keys());
        } else {
          listener.onDamaged(manifest.keys().logName(), e);
        }
        return;
      }
    }
  }

  /** Returns whether {@code newest} may lack an object that {@code earlier} needs. */
  private static boolean mayHaveExpired(Manifest earlier, Manifest newest) {
    return newest.floorOffset() > earlier.floorOffset() || !newest.roots().equals(earlier.roots());
  }

  /** An incomplete copy of the archive can lack the pin too, but then the source has not been cut beyond the floor. */
  private boolean isAbandoned(Manifest manifest) {
    return findRemovedPinSource(manifest).filter(source -> source.floorOffset() > manifest.floorOffset()).isPresent();
  }

  private Optional<Manifest> findRemovedPinSource(Manifest manifest) {
    return reader.findPinKey(manifest)
        .filter(
            key -> ArchiveReader.awaitResult(ArchiveException.recoverMissing(reader.getStore().readObject(key, 0, 1)))
                .isEmpty())
        .flatMap(RestorePoint::parseSource).flatMap(reader::findManifest);
  }

  /** A restore needs every partition. Their log ids are consecutive. */
  private void verifyCompleteness(List<Manifest> partitions) {
    Set<PartitionId> checkedIds = new HashSet<>();
    partitions.forEach(manifest -> checkedIds.add(new PartitionId(manifest.keys().getClusterId(),
        manifest.descriptor().logId())));
    Set<PartitionId> firstIds = new HashSet<>();
    for (Manifest manifest : partitions) {
      String logName = manifest.keys().logName();
      var first = new PartitionId(manifest.keys().getClusterId(),
          manifest.descriptor().logId() - Partitions.findIndex(logName).orElseThrow());
      if (firstIds.add(first)) {
        IntStream.range(0, manifest.descriptor().partitionCount())
            .filter(index -> !checkedIds.contains(new PartitionId(first.clusterId(), first.logId() + index)))
            .forEach(index -> verifyPresence(manifest, Partitions.formatName(Partitions.getLogName(logName), index),
                first.logId() + index));
      }
    }
  }

  /** The selector may have excluded the partition, it may be retired, or a drill may have ended before its upload. */
  private void verifyPresence(Manifest sibling, String name, long logId) {
    try {
      if (reader.listManifests(name).stream().noneMatch(manifest -> manifest.descriptor().logId() == logId)
          && findRemovedPinSource(sibling).isEmpty() && !hasRetiredInstance(name, sibling, logId)) {
        listener.onDamaged(name, new ArchiveException(ArchiveException.Kind.MISSING, reader.getStore().getUri(),
            name + "/", "the archive lacks this partition of instance " + sibling.keys().instance()));
      }
    } catch (ArchiveException e) {
      var _ = e.requireDamage(); // It was reported with that partition.
    }
  }

  private boolean hasRetiredInstance(String name, Manifest sibling, long logId) {
    String prefix = sibling.keys().getClusterId() + "-" + logId + "-";
    return ArchiveReader.awaitResult(reader.getStore().listNames(name + "/", "", Integer.MAX_VALUE)).stream()
        .filter(instance -> instance.startsWith(prefix)).anyMatch(instance -> ArchiveReader
            .awaitResult(Retirement.isRetired(reader.getStore(), new ArchiveKeys(name, instance))));
  }
}
