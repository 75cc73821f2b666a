package io.tidemark.protocol.message;

import io.tidemark.protocol.codec.WireTag;
import io.tidemark.protocol.model.SnapshotInfo;
import java.util.List;

/** Answers a request about snapshots. */
public sealed interface SnapshotResponse extends Response {
  /** {@code leaderEpochId} is that of the records below the snapshot's offset, or 0. */
  @WireTag(116)
  record UploadOpened(long snapshotId, long leaderEpochId) implements SnapshotResponse {
    /** Names no history. */
    public UploadOpened(long snapshotId) {
      this(snapshotId, 0);
    }
  }

  @WireTag(117)
  record SnapshotPublished(SnapshotInfo snapshot) implements SnapshotResponse {}

  /**
   * The retained snapshots in the order of their offsets.
   *
   * @param unrestrictedIds the ids of those whose publisher could publish any kind, and thus did not become its owner
   */
  @WireTag(118)
  record SnapshotList(List<SnapshotInfo> snapshots, List<Long> unrestrictedIds) implements SnapshotResponse {}

  /** {@code nonce} identifies the run of the replica that flushed. */
  @WireTag(150)
  record SnapshotFlushed(long nonce) implements SnapshotResponse {}
}
