package io.tidemark.simulation.invariant;

import io.tidemark.archive.ArchiveKeys;
import io.tidemark.archive.ArchiveReader;
import io.tidemark.archive.ArchiveVerifier;
import io.tidemark.archive.Manifest;
import io.tidemark.archive.store.ArchiveException;
import io.tidemark.simulation.runtime.SimulatedObjectStore;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The invariants of an archive that several histories of one log write to.
 *
 * <ul>
 * <li>ArchivedIsRestorable: unless it is retired, an instance has every record above its floor that its log has
 * reported as archived, and only a trim or a retirement raises that floor.
 * <li>NoDeletedReference: no instance that is not retired refers to a deleted object.
 * </ul>
 */
public final class ArchiveInstanceChecker {
  private final SimulatedObjectStore store;
  private final String logName;
  /** The values of all reported offsets, from 0 on. */
  private final Map<ArchiveKeys, List<String>> reportedValuesByInstance = new LinkedHashMap<>();
  private final Set<ArchiveKeys> retiredInstances = new HashSet<>();
  private long highestTrimOffset;
  private long checkedDeletionCount;
  private boolean hasNewReport;

  public ArchiveInstanceChecker(SimulatedObjectStore store, String logName) {
    this.store = store;
    this.logName = logName;
  }

  /** Records that the log of {@code instance} reports the records with {@code values} as archived. */
  public void recordArchived(ArchiveKeys instance, List<String> values) {
    List<String> known = getReportedValues(instance);
    int commonCount = Math.min(known.size(), values.size());
    if (!known.subList(0, commonCount).equals(values.subList(0, commonCount))) {
      throw new InvariantViolation("ArchivedIsRestorable", "two histories have reported " + instance, null);
    }
    if (values.size() > known.size() || !reportedValuesByInstance.containsKey(instance)) {
      reportedValuesByInstance.put(instance, List.copyOf(values));
      hasNewReport = true;
    }
  }

  public List<String> getReportedValues(ArchiveKeys instance) {
    return reportedValuesByInstance.getOrDefault(instance, List.of());
  }

  public void recordTrim(long toOffset) {
    highestTrimOffset = Math.max(highestTrimOffset, toOffset);
  }

  /** A retirement gives up the instance's records, also for a backup of it. */
  public void recordRetirement(Manifest newest) {
    retiredInstances.add(newest.keys());
    recordTrim(newest.getRange().endOffset());
  }

  /** Throws {@link InvariantViolation}. It reads the store only after a report or a deletion. */
  public void checkInstances() {
    if (!hasNewReport && checkedDeletionCount == store.getDeletionCount()) {
      return;
    }
    hasNewReport = false;
    checkedDeletionCount = store.getDeletionCount();
    var reader = new ArchiveReader(store.getDirectView());
    for (Manifest manifest : reader.listManifests(logName)) {
      try {
        if (!retiredInstances.contains(manifest.keys())) {
          ArchiveVerifier.verifyInstance(reader, manifest);
        }
      } catch (ArchiveException e) {
        throw new InvariantViolation("NoDeletedReference",
            manifest.keys() + " has the floor " + manifest.floorOffset() + ", and " + e.getMessage(), e);
      }
    }
    reportedValuesByInstance.forEach((instance, values) -> {
      if (!retiredInstances.contains(instance)) {
        checkValues(reader, instance, values);
      }
    });
  }

  private void checkValues(ArchiveReader reader, ArchiveKeys instance, List<String> values) {
    Manifest manifest = reader.findManifest(instance).filter(found -> found.getRange().endOffset() >= values.size())
        .orElseThrow(() -> new InvariantViolation("ArchivedIsRestorable",
            instance + " has no manifest that reaches the reported offset " + values.size(), null));
    if (manifest.floorOffset() > highestTrimOffset) {
      throw new InvariantViolation("ArchivedIsRestorable",
          instance + " has the floor " + manifest.floorOffset() + ", above the highest trim " + highestTrimOffset,
          null);
    }
    reader.visitRecords(manifest, manifest.floorOffset(), cursor -> {
      String value = new String(cursor.copyValue(), StandardCharsets.UTF_8).strip();
      if (cursor.getOffset() < values.size() && !value.equals(values.get((int) cursor.getOffset()))) {
        throw new InvariantViolation("ArchivedIsRestorable",
            instance + " has the value " + value + " of another history at offset " + cursor.getOffset(), null);
      }
      return true;
    });
  }
}
