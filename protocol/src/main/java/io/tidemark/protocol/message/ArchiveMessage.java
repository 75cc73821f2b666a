package io.tidemark.protocol.message;

import io.tidemark.protocol.codec.WireTag;
import io.tidemark.protocol.model.ArchiveEndMark;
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

  /**
   * Asks a voter which store it finds at {@code uri}. Needs format 4. Answered with {@link StoreMarkers}.
   *
   * @param storeId the marker to read, or 0 to list them all
   * @param writes whether the voter also tests a write; with {@code storeId} 0, whether it creates a marker in a store
   *        that has none
   */
  @WireTag(230)
  public record ReadStoreMarkers(long logId, String uri, long storeId, boolean writes) implements LogRequest {}

  /**
   * The ids of the markers that a voter has read.
   *
   * @param knownStoreId the store to which a log of that node has archived under the same URI, or 0
   */
  @WireTag(231)
  public record StoreMarkers(List<Long> storeIds, long knownStoreId) implements Response {}

  /** Asks a voter on which host it runs. Needs format 4. Answered with {@link HostDescribed}. */
  @WireTag(232)
  public record DescribeHost(long logId) implements LogRequest {}

  /** {@code hostId} outlasts reboots and restores of the data directory, and no copy of that directory has it. */
  @WireTag(233)
  public record HostDescribed(long hostId) implements Response {}

  /** Answers {@link Query.CheckArchiveClosed} for a log of format 4 that has yet to store {@code endMarks}. */
  @WireTag(235)
  public record ArchiveClosed(List<ArchiveEndMark> endMarks) implements Response {}
}
