package io.tidemark.protocol.message;

import io.tidemark.protocol.codec.WireTag;
import io.tidemark.protocol.model.ArchiveRef;
import java.util.List;

/** Messages by which a leader distributes the uploads to its log's archive. They need format 3. */
public final class ArchiveMessage {
  private ArchiveMessage() {}

  /**
   * Asks a replica to upload committed entries of one segment. Answered with {@link Uploaded}.
   *
   * @param term the leader's, which becomes part of the keys
   * @param epoch that of the log's archive
   * @param checkpointIndex the index before the segment; its checkpoint is uploaded with the segment's first entry
   */
  @WireTag(227)
  public record UploadEntries(long logId, long term, long epoch, long checkpointIndex, long firstIndex, long lastIndex)
      implements
        LogRequest {}

  /** Asks a replica to upload a stored snapshot or a decision page. Answered with {@link Response.Done}. */
  @WireTag(228)
  public record UploadBlob(long logId, long term, long epoch, String name) implements LogRequest {}

  /** The objects that hold the entries, in order. */
  @WireTag(229)
  public record Uploaded(List<ArchiveRef> objects) implements Response {}
}
