package io.tidemark.protocol.message;

import io.tidemark.protocol.block.BlockPart;
import io.tidemark.protocol.block.BlockRange;
import io.tidemark.protocol.codec.WireTag;
import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.model.FetchRange;
import io.tidemark.protocol.model.Identity;
import io.tidemark.protocol.model.LeaderEpoch;
import io.tidemark.protocol.model.LogVersion;
import io.tidemark.protocol.model.ProxyInfo;
import io.tidemark.protocol.model.Quota;
import java.util.List;
import java.util.Optional;

/** Answers a subscription, or a search for its start. */
public sealed interface ReadResponse extends Response {
  @WireTag(197)
  record FetchRangeList(List<FetchRange> ranges) implements ReadResponse {}

  /**
   * The start of a subscription.
   *
   * @param endOffset the replica's visible offset, after the barrier unless the subscription is local
   * @param leaderEpochId identifies the leadership that wrote the record before {@code startOffset}; 0 if it is unknown
   * @param version that of the log at {@code endOffset}; absent from a node before 0.3.0
   * @param retiredFlag false; release 0.4.0 offers another way to divide a subscription by it
   * @param retiredOffset 0
   * @param endPosition the position at {@code endOffset}, if the source serves {@link StreamControl.FetchBlocks}
   */
  @WireTag(107)
  record Subscribed(long startOffset, long endOffset, long leaderEpochId,
      Optional<LogVersion> version, boolean retiredFlag, long retiredOffset,
      Optional<Long> endPosition) implements ReadResponse {
    /** Creates the answer of this release. */
    public Subscribed(long startOffset, long endOffset, long leaderEpochId, Optional<LogVersion> version,
        Optional<Long> endPosition) {
      this(startOffset, endOffset, leaderEpochId, version, false, 0, endPosition);
    }

    /** Creates the answer of a source that serves no blocks. */
    public Subscribed(long startOffset, long endOffset, long leaderEpochId, Optional<LogVersion> version) {
      this(startOffset, endOffset, leaderEpochId, version, Optional.empty());
    }

    /** Names no version. */
    public Subscribed(long startOffset, long endOffset, long leaderEpochId) {
      this(startOffset, endOffset, leaderEpochId, Optional.empty());
    }

    /** Creates the answer of a replica that knows no history. */
    public Subscribed(long startOffset, long endOffset) {
      this(startOffset, endOffset, 0);
    }
  }

  /**
   * The payload is one or more whole record batches that continue the subscription. The first batch of a subscription
   * may begin before its start offset. Release 0.4.0 appends 24 bytes to these fields, which must stay unused.
   *
   * @param leaderEpochId identifies the leadership that wrote the last record; 0 if it is unknown
   * @param isCongested whether the message waited for credit, or behind earlier ones that the socket had not accepted
   */
  @WireTag(108)
  record Records(long visibleOffset, boolean fromLeader, long leaderEpochId,
      boolean isCongested) implements ReadResponse {
    /** Creates the header of consecutive batches. */
    public Records(long visibleOffset, boolean fromLeader, long leaderEpochId) {
      this(visibleOffset, fromLeader, leaderEpochId, false);
    }

    /** Creates a header without a history. */
    public Records(long visibleOffset, boolean fromLeader) {
      this(visibleOffset, fromLeader, 0);
    }

    /** Returns this header with {@code isCongested} cleared. */
    public Records withoutCongestion() {
      return new Records(visibleOffset, fromLeader, leaderEpochId, false);
    }
  }

  /**
   * Answers {@link StreamControl.FetchBlocks}. The payload is the part's batches, and uses the subscription's credit.
   *
   * @param visibleOffset the end of the log at the source
   * @param visiblePosition the position at that end
   */
  @WireTag(9)
  record BlockData(long fetchId, BlockPart part, long visibleOffset, long visiblePosition) implements ReadResponse {}

  /**
   * Ends one {@link StreamControl.FetchBlocks}, but not its subscription.
   *
   * @param failure that of a subscription at the same offset, such as {@code BELOW_FLOOR}
   */
  @WireTag(10)
  record FetchRefused(long fetchId, Failure failure) implements ReadResponse {}

  /** What a proxy serves to its peers. Each replaces the previous one of its stream. */
  @WireTag(31)
  record BlockRanges(List<BlockRange> ranges) implements ReadResponse {}

  @WireTag(129)
  record Version(LogVersion version) implements ReadResponse {}

  @WireTag(111)
  record OffsetFound(long offset) implements ReadResponse {}

  @WireTag(155)
  record TimestampFound(long offset, long timestamp) implements ReadResponse {
    /** No record has reached the requested timestamp. */
    public static final TimestampFound NONE = new TimestampFound(-1, -1);
  }

  /**
   * Everything besides the records by which a read proxy answers a subscription as a replica would.
   *
   * @param endPosition as in {@link Subscribed}
   */
  @WireTag(193)
  record ReadState(long floorOffset, long endOffset, LogVersion version, List<LeaderEpoch> leaderEpochs,
      List<String> evictedConsumerNames, Optional<Long> endPosition) implements ReadResponse {}

  /**
   * Read proxies that have announced themselves to the node.
   *
   * @param sameHostAddresses the addresses of those on the recipient's host
   */
  @WireTag(194)
  record ProxyList(String clusterId, String clusterUuid, List<ProxyInfo> proxies, List<Address> sameHostAddresses)
      implements
        ReadResponse {}

  @WireTag(195)
  record ReaderIdentity(Identity identity) implements ReadResponse {}

  @WireTag(64)
  record ReaderQuota(Quota quota) implements ReadResponse {}
}
