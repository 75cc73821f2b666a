package io.tidemark.protocol.message;

import io.tidemark.protocol.codec.WireTag;

/** Publishes a snapshot, or changes an upload. */
public sealed interface SnapshotCommand extends Command.RetentionCommand {
  /**
   * Opens the upload of a stored snapshot. Answered with {@link SnapshotResponse.UploadOpened}.
   *
   * @param leaderEpochId as in {@link ConsumerCommand.Checkpoint}
   * @param unrestricted set by the receiving node if the sender may publish any kind; ignored before format 4
   */
  @WireTag(20)
  record BeginSnapshot(long offset, String kind, long sizeBytes, long leaderEpochId,
      boolean unrestricted) implements SnapshotCommand {
    /** Creates a client's command. */
    public BeginSnapshot(long offset, String kind, long sizeBytes, long leaderEpochId) {
      this(offset, kind, sizeBytes, leaderEpochId, false);
    }

    /** Names no history. */
    public BeginSnapshot(long offset, String kind, long sizeBytes) {
      this(offset, kind, sizeBytes, 0);
    }
  }

  /** Abandons an upload. Answered with {@link Response.Done}. */
  @WireTag(21)
  record AbortSnapshot(long snapshotId) implements SnapshotCommand {}

  /**
   * Publishes a snapshot that is kept elsewhere. Answered with {@link SnapshotResponse.SnapshotPublished}.
   *
   * @param sha256 lowercase hexadecimal, or empty if the publisher gave none
   * @param unrestricted as in {@link BeginSnapshot}
   */
  @WireTag(22)
  record PublishExternalSnapshot(long offset, String kind, String uri, long sizeBytes,
      String sha256, boolean unrestricted) implements SnapshotCommand {
    /** Creates a client's command. */
    public PublishExternalSnapshot(long offset, String kind, String uri, long sizeBytes, String sha256) {
      this(offset, kind, uri, sizeBytes, sha256, false);
    }
  }
}
