package io.tidemark.faulttests.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One line of a history: a request and its answer. A digest identifies a record by its key, value, headers and
 * timestamp, and no two submitted records have the same content. Offset ranges exclude their end.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
public sealed interface Event {
  /** The version of the file format. */
  int FORMAT_VERSION = 1;

  /** Returns when the request was issued and answered. */
  Interval time();

  /** Microseconds on the recorder's monotonic clock. The request took effect, if at all, after {@code start}. */
  record Interval(long start, long end) {
    boolean contains(Interval other) {
      return start < other.start && other.end < end;
    }
  }

  /** What the client was told about a change. */
  enum Outcome {
    ACKNOWLEDGED, REFUSED, UNKNOWN
  }

  /**
   * The first event.
   *
   * @param originEpochMicros the wall-clock time at which the monotonic clock was 0
   * @param snapshotKind the kind of snapshot that the log requires for a cut
   */
  record Begin(Interval time, int formatVersion, long originEpochMicros, String logName, List<Integer> nodeIds,
      String snapshotKind) implements Event {}

  /** The log has replaced a deleted one of its name, which ended at {@code deletedEndOffset}. */
  record Recreation(Interval time, long deletedEndOffset) implements Event {}

  /**
   * All disks were copied at the start of {@code time}, and the log has been restored from that copy by its end, with
   * this lost range. No request was open at either moment.
   */
  record Restore(Interval time, long fromOffset, long toOffset) implements Event {}

  /** The last event. Every submitted record has an {@link Append} before it. */
  record End(Interval time) implements Event {}

  /** {@code name} is empty for an anonymous session. {@code session} is unique to this holder of the name. */
  record SessionOpen(Interval time, String session, String name, long lastNumber) implements Event {}

  /** {@code sequence} counts the session's records from 0. {@code number} and {@code offset} are -1 if absent. */
  record Append(Interval time, String session, long sequence, long number, long digest, Outcome outcome,
      long offset) implements Event {}

  /** {@code nodeId} is 0 if the client chose the replica. {@code requestedOffset} is -1 for the floor or the end. */
  record ReaderOpen(Interval time, String reader, int nodeId, boolean local, long requestedOffset, long startOffset,
      long endOffset) implements Event {}

  /** Records with consecutive offsets. */
  record Read(Interval time, String reader, long firstOffset, long[] digests) implements Event {
    long getEndOffset() {
      return firstOffset + digests.length;
    }
  }

  /**
   * The {@link Append} events with {@code digests} were one atomic append, on the condition that no record from
   * {@code keyOffset} has {@code key}, which is that of its first record. Only such appends use that key.
   */
  record ConditionalAppend(Interval time, String key, long keyOffset, List<Long> digests,
      boolean conditionFailed) implements Event {}

  /** The records from {@code firstOffset} to {@code endOffset} that a filter by {@code key} returned. */
  record FilteredRead(Interval time, String key, long firstOffset, long endOffset,
      List<Long> digests) implements Event {}

  /** The records that the shard {@code consumer} has received since its last such event, up to {@code endOffset}. */
  record ShardRead(Interval time, String consumer, long epoch, long endOffset, List<Long> offsets,
      List<Long> digests) implements Event {}

  /** After the load stopped, a node served everything from its floor to its end. */
  record FinalRead(Interval time, int nodeId, long endOffset) implements Event {}

  /** The nodes that held a replica after the load stopped, if the log can have moved since {@link Begin}. */
  record FinalReplicas(Interval time, List<Integer> nodeIds) implements Event {}

  /** The answer to a query that a majority has to confirm. */
  record Offsets(Interval time, long floorOffset, long endOffset) implements Event {}

  /** A successful trim. */
  record Trim(Interval time, long floorOffset) implements Event {}

  /** A snapshot as its publisher or the server described it. {@code id} is -1 if the client did not learn it. */
  record Snapshot(long id, String kind, long offset, String sha256) {}

  /** A request failed because {@code requestedOffset} was deleted. */
  record BelowFloor(Interval time, long requestedOffset, long floorOffset,
      @Nullable Snapshot snapshot) implements Event {}

  record SnapshotPublish(Interval time, Snapshot snapshot, Outcome outcome) implements Event {}

  /**
   * A fetch that got a definite answer.
   *
   * @param pinned whether the snapshot was listed while a consumer was registered at its offset
   * @param sha256 the hash of the received bytes, or empty if the server said that the snapshot does not exist
   */
  record SnapshotFetch(Interval time, Snapshot snapshot, boolean pinned, String sha256) implements Event {}

  /** The retained snapshots. */
  record SnapshotList(Interval time, List<Snapshot> snapshots) implements Event {}

  /** A successful registration. No name is registered twice. */
  record Register(Interval time, String consumer, long offset, boolean evictable) implements Event {}

  /** A new instance, identified by {@code epoch}, took over the consumer. */
  record ConsumerOpen(Interval time, String consumer, long epoch, long checkpointOffset) implements Event {}

  /** An attempt to raise a checkpoint above the last one that the instance committed. */
  record Checkpoint(Interval time, String consumer, long epoch, long offset, Outcome outcome) implements Event {}

  /** An operator's attempt to evict or unregister a consumer. {@code type} is that of the expected decision. */
  record Release(Interval time, String consumer, String type, Outcome outcome) implements Event {}

  /** A consumer was told that it is evicted. */
  record Evicted(Interval time, String consumer, long decisionId) implements Event {}

  /** A decision record. {@code floorOffset} is the floor after the decision. */
  record Decision(Interval time, long id, String type, String subject, long previousFloorOffset, long floorOffset,
      String previousHash, String hash) implements Event {
    public static final String FLOOR_ADVANCE = "FLOOR_ADVANCE";
    public static final String EVICTION = "EVICTION";
    public static final String UNREGISTRATION = "UNREGISTRATION";
  }

  /** A failed request. Most codes are expected while nodes fail. */
  record Failure(Interval time, String worker, String code, String message) implements Event {}

  /** An injected fault. {@code majorityDown} says that no majority could commit during the whole interval. */
  record Fault(Interval time, String description, boolean majorityDown) implements Event {}

  /** Something that must not happen under any fault, such as a node that exits or a cluster that does not recover. */
  record Defect(Interval time, String description) implements Event {}
}
