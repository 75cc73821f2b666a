package io.tidemark.server.archive;

import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.model.SnapshotInfo;
import java.util.List;

/**
 * The snapshots that the next commit must include, because the archive has none that covers its floor. A log that was
 * cut before it got its archive has no earlier floor to which a restore could return. These snapshots are therefore
 * uploaded before the entries that publish them, since a successor may replace them until then.
 */
final class FloorSnapshots {
  /** Snapshots that are always replaced before their upload ends must not stop the upload of the records. */
  private static final int MAX_SELECTION_COUNT = 3;

  private final ArchiveAccess archive;
  private List<SnapshotInfo> selected = List.of();
  private long requiredIndex;
  private int selectionCount;
  private boolean floorCovered;

  FloorSnapshots(ArchiveAccess archive) {
    this.archive = archive;
  }

  /** Selects the retained snapshots, unless the archived ones or the rest of the last selection cover the floor. */
  void refreshSelection() {
    if (floorCovered || archive.replica().getState().getFormatVersion() < FormatVersion.V4) {
      return;
    }
    List<SnapshotInfo> retained = archive.replica().getState().getSnapshots().listSnapshots();
    if (archive.getView().coversArchivedFloor(archive.findState().orElseThrow().archivedSnapshots())) {
      floorCovered = true;
      selected = List.of();
      requiredIndex = 0;
    } else if (selectionCount < MAX_SELECTION_COUNT
        && !archive.getView().coversArchivedFloor(retained.stream().filter(selected::contains).toList())) {
      selectionCount++;
      selected = List.copyOf(retained);
      requiredIndex = archive.replica().getVisibleTail().getIndex();
    }
  }

  boolean isSelected(SnapshotInfo snapshot) {
    return selected.contains(snapshot);
  }

  /** Returns an index at or after the entries that published the selected snapshots, or 0 without a selection. */
  long getRequiredIndex() {
    return requiredIndex;
  }
}
