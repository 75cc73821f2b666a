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
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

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
  /** The values of all reported records, by offset. */
  private final Map<ArchiveKeys, NavigableMap<Long, String>> reportedValuesByInstance = new LinkedHashMap<>();
  private final Map<ArchiveKeys, Long> reportedEndOffsetsByInstance = new LinkedHashMap<>();
  private final Set<ArchiveKeys> retiredInstances = new HashSet<>();
  private long highestTrimOffset;
  private long checkedDeletionCount;
  private boolean hasNewReport;

  public ArchiveInstanceChecker(SimulatedObjectStore store, String logName) {
    this.store = store;
    this.logName = logName;
  }

  /** Records that the log of {@code instance} reports {@code values} and the offsets below {@code endOffset}. */
  public void recordArchived(ArchiveKeys instance, NavigableMap<Long, String> values, long endOffset) {
    long knownEndOffset = getReportedEndOffset(instance);
    long commonEndOffset = Math.min(knownEndOffset, endOffset);
    if (!getReportedValues(instance).headMap(commonEndOffset).equals(values.headMap(commonEndOffset))) {
      throw new InvariantViolation("ArchivedIsRestorable", "two histories have reported " + instance, null);
    }
    if (endOffset > knownEndOffset || !reportedValuesByInstance.containsKey(instance)) {
      reportedValuesByInstance.put(instance, new TreeMap<>(values));
      reportedEndOffsetsByInstance.put(instance, endOffset);
      hasNewReport = true;
    }
  }

  public NavigableMap<Long, String> getReportedValues(ArchiveKeys instance) {
    return reportedValuesByInstance.getOrDefault(instance, new TreeMap<>());
  }

  public long getReportedEndOffset(ArchiveKeys instance) {
    return reportedEndOffsetsByInstance.getOrDefault(instance, 0L);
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

  private void checkValues(ArchiveReader reader, ArchiveKeys instance, NavigableMap<Long, String> values) {
    long endOffset = getReportedEndOffset(instance);
    Manifest manifest = reader.findManifest(instance).filter(found -> found.getRange().endOffset() >= endOffset)
        .orElseThrow(() -> new InvariantViolation("ArchivedIsRestorable",
            instance + " has no manifest that reaches the reported offset " + endOffset, null));
    if (manifest.floorOffset() > highestTrimOffset) {
      throw new InvariantViolation("ArchivedIsRestorable",
          instance + " has the floor " + manifest.floorOffset() + ", above the highest trim " + highestTrimOffset,
          null);
    }
    reader.visitRecords(manifest, manifest.floorOffset(), cursor -> {
      String value = new String(cursor.copyValue(), StandardCharsets.UTF_8).strip();
      if (cursor.getOffset() < endOffset && !value.equals(values.get(cursor.getOffset()))) {
        throw new InvariantViolation("ArchivedIsRestorable",
            instance + " has the value " + value + " of another history at offset " + cursor.getOffset(), null);
      }
      return true;
    });
  }
}
