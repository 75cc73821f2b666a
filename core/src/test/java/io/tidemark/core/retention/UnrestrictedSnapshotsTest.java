package io.tidemark.core.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.watermark.ArchivedPoint;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.SnapshotCommand;
import io.tidemark.protocol.message.SnapshotResponse;
import io.tidemark.protocol.model.SnapshotInfo;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A snapshot that an admin has published gives it no ownership of the kind. */
class UnrestrictedSnapshotsTest {
  private final RetentionFixture log = new RetentionFixture(Map.of());

  @Test
  void keepsTheMarkOfAReplacedSnapshotToWhichARestoreReturns() {
    log.applyLeaderCommand(log.state.createFormatCommand(FormatVersion.V4));
    log.appendRecords(16);
    SnapshotInfo archived = publishUnrestricted(8);
    var start = new ArchivedPoint(0, 0);
    log.state.getData().archive = Optional.of(
        new ArchiveState(0, start, List.of(), 0, 0, start, List.of(), 0, "", 0, 0, false, "", 0, List.of(archived)));
    log.state.getData().snapshots.removeSnapshots(List.of(archived));
    SnapshotInfo lost = publishUnrestricted(16);
    RetentionState restored = RetentionState.decode(log.descriptor, log.state.captureState().get());

    new PendingRestore("operator", "test").replaceLostSnapshots(restored, log.tail, List.of(lost), 0, _ -> true, 0);

    assertThat(restored.getSnapshots().listSnapshots()).containsExactly(archived);
    assertThat(restored.getSnapshots().listUnrestrictedIds()).containsExactly(archived.snapshotId());
  }

  private SnapshotInfo publishUnrestricted(long offset) {
    return ((SnapshotResponse.SnapshotPublished) log.applyCommand(
        new SnapshotCommand.PublishExternalSnapshot(offset, "ledger", "s3://bucket/" + offset, 1, "", true)))
        .snapshot();
  }
}
