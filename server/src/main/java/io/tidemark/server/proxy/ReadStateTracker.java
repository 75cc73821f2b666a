package io.tidemark.server.proxy;

import io.tidemark.client.internal.AsyncClient;
import io.tidemark.client.internal.Failures;
import io.tidemark.core.state.LeaderEpochIndex;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.block.BlockPart;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.LostRanges;
import io.tidemark.server.read.RecordSource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A proxy's copy of a log's floor, history and evictions, and the barriers that bring it up to date. One query is in
 * flight at a time, and it completes only the barriers that were added before it was sent.
 */
final class ReadStateTracker {
  /** Below the time for which a client waits for a subscription to open. */
  static final Duration BARRIER_TIMEOUT = Duration.ofMillis(1_500);
  private static final Logger LOGGER = LoggerFactory.getLogger(ReadStateTracker.class);
  /** How long after its arrival a state is used for reads, unless the next query has been sent by then. */
  private static final long MAX_STATE_AGE_NANOS = Duration.ofMillis(100).toNanos();

  /** {@code endOffset} is the end of the log in the answer to the barrier's query, or 0 before it. */
  private record Barrier(Consumer<Boolean> onDone, long deadlineNanos, long maxEndOffset, long endOffset) {}

  private final AsyncClient client;
  private final Response.LogLocation location;
  private final Consumer<ReadResponse.ReadState> onFirstState;
  private final Consumer<Failure> onEnded;
  private final List<Barrier> queuedBarriers = new ArrayList<>();
  private final List<Barrier> answeredBarriers = new ArrayList<>();
  private ReadResponse.@Nullable ReadState state;
  private LeaderEpochIndex history = new LeaderEpochIndex(List.of(), Optional.empty(), LostRanges.NONE);
  /** When {@code state} arrived. */
  private long stateNanos;
  /** When the latest query was sent. */
  private long queryNanos;
  private long receivedOffset;
  private long receivedLeaderEpochId;
  private boolean querying;
  private boolean hasWarnedOfOldNode;
  private boolean closed;

  /**
   * Creates a tracker that sends nothing before the first barrier.
   *
   * @param onFirstState called once, with the state at whose end offset the proxy's records must begin
   * @param onEnded called if the log is deleted, or no longer has the records that the proxy has received
   */
  ReadStateTracker(AsyncClient client, Response.LogLocation location, Consumer<ReadResponse.ReadState> onFirstState,
      Consumer<Failure> onEnded) {
    this.client = client;
    this.location = location;
    this.onFirstState = onFirstState;
    this.onEnded = onEnded;
  }

  /** Returns the latest state. Call it only after a barrier has passed. */
  ReadResponse.ReadState getState() {
    return Objects.requireNonNull(state);
  }

  LeaderEpochIndex getHistory() {
    return history;
  }

  long getReceivedOffset() {
    return receivedOffset;
  }

  long getReceivedLeaderEpochId() {
    return receivedLeaderEpochId;
  }

  /**
   * Returns whether a read may be checked against the state without a barrier. While reads continue, the state is
   * renewed in the background, so that their rate does not depend on the round trip of a query.
   */
  boolean renewStateIfRecent() {
    long ageNanos = (querying ? queryNanos : client.getEventLoop().getNanoTime()) - stateNanos;
    if (ageNanos > MAX_STATE_AGE_NANOS) {
      return false;
    }
    if (!querying && ageNanos > MAX_STATE_AGE_NANOS / 2) {
      addBarrier(0, _ -> {});
    }
    return true;
  }

  /** Returns whether the proxy has all records that the state covers, and the state knows who wrote the last. */
  boolean isConsistent() {
    return !closed && state != null && receivedOffset >= state.endOffset() && knowsReceivedLeaderEpoch();
  }

  /** Like {@link RecordSource#addReadBarrier}, but waits for no record at or above {@code maxEndOffset}. */
  void addBarrier(long maxEndOffset, Consumer<Boolean> onDone) {
    queuedBarriers
        .add(new Barrier(onDone, client.getEventLoop().getNanoTime() + BARRIER_TIMEOUT.toNanos(), maxEndOffset, 0));
    sendQuery();
  }

  /** Notes that the proxy has received {@code part}. Call {@link #checkBarriers} once readers can get it. */
  void recordPart(BlockPart part) {
    receivedOffset = part.endOffset();
    receivedLeaderEpochId = part.leaderEpochId();
  }

  /** Completes the barriers whose records have arrived, or whose time is up. */
  void checkBarriers() {
    if (answeredBarriers.isEmpty()) {
      return;
    }
    List<Barrier> checked = List.copyOf(answeredBarriers);
    answeredBarriers.clear();
    for (Barrier barrier : checked) {
      boolean hasRecords =
          receivedOffset >= Math.min(barrier.maxEndOffset(), Math.max(barrier.endOffset(), getState().floorOffset()));
      if (!closed && hasRecords && knowsReceivedLeaderEpoch()) {
        barrier.onDone().accept(true);
      } else if (closed || client.getEventLoop().getNanoTime() - barrier.deadlineNanos() >= 0) {
        barrier.onDone().accept(false);
      } else {
        (hasRecords ? queuedBarriers : answeredBarriers).add(barrier);
      }
    }
    sendQuery();
  }

  /** Fails the present barriers, some of them later, and all future ones. */
  void close() {
    closed = true;
    checkBarriers();
  }

  private boolean knowsReceivedLeaderEpoch() {
    return history.findLeaderEpochId(receivedOffset) == receivedLeaderEpochId
        || receivedLeaderEpochId != LeaderEpochIndex.UNKNOWN
            && history.findLeaderEpochId(receivedOffset) != LeaderEpochIndex.UNKNOWN
            && !history.hasDiverged(receivedOffset, receivedLeaderEpochId);
  }

  private void sendQuery() {
    if (querying || queuedBarriers.isEmpty()) {
      return;
    }
    querying = true;
    int coveredCount = queuedBarriers.size();
    queryNanos = client.getEventLoop().getNanoTime();
    long heldOffset = receivedOffset;
    long heldLeaderEpochId = receivedLeaderEpochId;
    client.callReplicas(location, new ReplicaRequest.GetReadState(location.logId(), false, LogRequest.FROM_END, ""),
        BARRIER_TIMEOUT).whenComplete((response, error) -> client.getEventLoop().execute(() -> {
          querying = false;
          List<Barrier> covered = removeQueuedBarriers(coveredCount);
          // A node before format 5 serves no blocks.
          if (!closed && response instanceof ReadResponse.ReadState answer && answer.endPosition().isPresent()) {
            stateNanos = client.getEventLoop().getNanoTime();
            applyState(answer, heldOffset, heldLeaderEpochId);
            covered.forEach(barrier -> answeredBarriers
                .add(new Barrier(barrier.onDone(), barrier.deadlineNanos(), barrier.maxEndOffset(),
                    answer.endOffset())));
            checkBarriers();
          } else {
            if (response instanceof ReadResponse.ReadState && !closed && !hasWarnedOfOldNode) {
              hasWarnedOfOldNode = true;
              LOGGER.warn("cannot serve log {}, whose replica runs release 0.4.0 or earlier; upgrade the nodes first",
                  location.name());
            }
            if (error != null && !Failures.isTransient(Failures.unwrapFailure(error))) {
              onEnded.accept(Failures.unwrapFailure(error));
            }
            covered.forEach(barrier -> barrier.onDone().accept(false));
            sendQuery();
          }
        }));
  }

  private List<Barrier> removeQueuedBarriers(int count) {
    List<Barrier> removed = List.copyOf(queuedBarriers.subList(0, count));
    queuedBarriers.subList(0, count).clear();
    return removed;
  }

  /** The proxy had the records below {@code heldOffset} before the query, so only a restore can have removed them. */
  private void applyState(ReadResponse.ReadState answer, long heldOffset, long heldLeaderEpochId) {
    boolean isFirst = state == null;
    state = answer;
    history = new LeaderEpochIndex(answer.leaderEpochs(), answer.version().restoredEndOffset(),
        answer.version().lostRanges());
    if (isFirst) {
      receivedOffset = answer.endOffset();
      receivedLeaderEpochId = answer.version().endLeaderEpochId();
      onFirstState.accept(answer);
    } else if (answer.endOffset() < heldOffset || history.hasDiverged(heldOffset, heldLeaderEpochId)) {
      onEnded.accept(Failure.of(ErrorCode.HISTORY_DIVERGED, "the log was restored from an older copy"));
    }
  }
}
