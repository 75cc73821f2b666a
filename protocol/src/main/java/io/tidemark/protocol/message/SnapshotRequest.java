package io.tidemark.protocol.message;

import io.tidemark.protocol.Limits;
import io.tidemark.protocol.codec.WireTag;

/** Transfers the bytes of a stored snapshot or a decision page. */
public sealed interface SnapshotRequest extends LogRequest {
  /**
   * Sends the payload as the next part of an upload that {@link SnapshotCommand.BeginSnapshot} opened on the same
   * leader. Answered with {@link Response.Done}; a client has at most four chunks unanswered. After any retriable
   * failure or lost connection it aborts the upload and starts a new one.
   */
  @WireTag(27)
  record WriteSnapshotChunk(long logId, long snapshotId, long position, String actor) implements SnapshotRequest {
    /** Leaves {@code actor} to the node, which sets it under TLS. */
    public WriteSnapshotChunk(long logId, long snapshotId, long position) {
      this(logId, snapshotId, position, "");
    }
  }

  /**
   * Completes an upload. Answered with {@link SnapshotResponse.SnapshotPublished} once a majority has flushed the bytes
   * and the manifest is committed. Any later leader gives the same answer if the manifest was committed.
   */
  @WireTag(28)
  record FinishSnapshot(long logId, long snapshotId, String sha256, String actor) implements SnapshotRequest {
    /** Leaves {@code actor} to the node, which sets it under TLS. */
    public FinishSnapshot(long logId, long snapshotId, String sha256) {
      this(logId, snapshotId, sha256, "");
    }
  }

  /**
   * Reads part of a stored snapshot from any replica that holds it. Answered with {@link Response.Done} and the bytes
   * as payload.
   */
  @WireTag(29)
  record ReadSnapshotChunk(long logId, long snapshotId, long position, int length) implements SnapshotRequest {}

  /** From the leader: the payload is the next part of an upload. Answered with {@link Response.Done}. */
  @WireTag(40)
  record CopySnapshotChunk(long logId, long snapshotId, long position) implements SnapshotRequest {}

  /** From the leader: verifies and flushes the copied parts. Answered with {@link SnapshotResponse.SnapshotFlushed}. */
  @WireTag(41)
  record FlushSnapshotCopy(long logId, long snapshotId, String sha256) implements SnapshotRequest {}

  /**
   * From a replica that repairs a snapshot or decision page. Answered with {@link Response.Done} and as payload
   * {@link Limits#MAX_SNAPSHOT_CHUNK_BYTES} bytes, or fewer where the blob ends.
   */
  @WireTag(42)
  record ReadBlobChunk(long logId, String name, long position) implements SnapshotRequest {}
}
