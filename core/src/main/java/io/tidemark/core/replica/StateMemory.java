package io.tidemark.core.replica;

import io.tidemark.core.consensus.StateBudget;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.retention.ConsumerMemory;
import io.tidemark.core.retention.DecisionLog;
import io.tidemark.core.session.StateCounts;
import io.tidemark.core.state.LogState;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.Units;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.SessionCommand;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Counts one replica's state in the node's {@link StateBudget}, and tells a leader how to keep within it.
 *
 * <p>
 * A log within its equal share, and within 7/8 of the budget, is never restricted. While the node exceeds its budget,
 * the other logs forget what only serves late retries. Near twice the budget they also expire their least recently used
 * anonymous sessions and Kafka producers, which may never close. At twice the budget they refuse any growth.
 */
final class StateMemory {
  /** Per log, whatever the node's budget: the whole windows of 256 sessions in which every condition is refused. */
  static final int MAX_REFUSAL_COUNT = 1 << 19;
  static final long MEASUREMENT_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();
  /** An answer can repeat any text of its command, so only a command up to this size is never refused for it. */
  private static final int MAX_SMALL_COMMAND_BYTES = 256;
  /** Several times what the compressed answers to ordinary commands take. */
  private static final int MAX_SMALL_ANSWERS_BYTES = 64 << 10;

  /** The components of {@link StateCounts}, in their order. */
  private enum Kind {
    REFUSAL(40, 256, 2), REPLACED_SESSION(700, 16, 2), PRODUCER(400, 16, 8), ANONYMOUS_SESSION(700, 16, 8);

    /** Per element. */
    final int heapBytes;
    final int minCount;
    /** One entry expires this fraction. It is small for the kinds whose clients may be running. */
    final int expiryDivisor;

    Kind(int heapBytes, int minCount, int expiryDivisor) {
      this.expiryDivisor = expiryDivisor;
      this.heapBytes = heapBytes;
      this.minCount = minCount;
    }

    int getCount(StateCounts counts) {
      return switch (this) {
        case REFUSAL -> counts.refusalCount();
        case REPLACED_SESSION -> counts.replacedSessionCount();
        case PRODUCER -> counts.producerCount();
        case ANONYMOUS_SESSION -> counts.anonymousSessionCount();
      };
    }

    /** Returns the limit of this kind in an entry that reduces {@code reduced}. */
    int chooseLimit(Kind reduced, StateCounts counts) {
      return this == reduced ? getCount(counts) - getCount(counts) / expiryDivisor : Integer.MAX_VALUE;
    }
  }

  private final LogState state;
  private final StateBudget budget;
  private final long logId;
  private final Runnable onShortage;
  private StateBudget.@Nullable Subscriber subscriber;
  private StateCounts counts = new StateCounts(0, 0, 0, 0);
  private boolean isReducible;
  private long measuredBytes;
  private long measuredIndex = -1;
  private long measuredNanos;
  /** The growth by the commands that were admitted since the last measurement. */
  private long admittedBytes;
  /** The last entry with limits. No other follows until its effect is measured. */
  private long limitsIndex;
  /** Whether a command has been told to retry after the next entry with limits. */
  private boolean hasDelayedCommand;
  private boolean isClosed;

  /** Any thread may run {@code onShortage}, after which {@link #hasDueLimits} should be called. */
  StateMemory(long logId, LogState state, StateBudget budget, Runnable onShortage) {
    this.logId = logId;
    this.onShortage = onShortage;
    this.state = state;
    this.budget = budget;
    budget.addUsage(0, 1);
  }

  /** Measures the state if it has changed, and not too often, since that visits every session and consumer. */
  void updateUsage(long appliedIndex, long nowNanos) {
    boolean isAwaited = measuredIndex < limitsIndex && limitsIndex <= appliedIndex;
    if (isClosed || appliedIndex == measuredIndex
        || measuredIndex >= 0 && !isAwaited && nowNanos - measuredNanos < MEASUREMENT_INTERVAL_NANOS) {
      return;
    }
    long previousBytes = measuredBytes + admittedBytes;
    counts = state.countExpirable();
    measuredBytes = state.getSessions().estimateSessionBytes() + ConsumerMemory.estimateUsedBytes(state.getRetention())
        + estimateBytes(Kind.REFUSAL) + estimateBytes(Kind.PRODUCER) + state.getAnswerBytes();
    measuredIndex = appliedIndex;
    measuredNanos = nowNanos;
    admittedBytes = 0;
    isReducible = counts.refusalCount() > MAX_REFUSAL_COUNT || findLargest(Kind.values()).isPresent();
    unsubscribe();
    budget.addUsage(measuredBytes + admittedBytes - previousBytes, 0);
  }

  /** Returns whether the leader should call {@link #takeLimits}. If not, {@code onShortage} runs once that changes. */
  boolean hasDueLimits() {
    if (!isReducible || measuredIndex < limitsIndex) {
      return false;
    }
    if (chooseReducedKind().isEmpty()) {
      subscriber = new StateBudget.Subscriber(logId, measuredBytes, onShortage);
      budget.addSubscriber(subscriber);
    }
    // Another thread may have caused a shortage before the subscription.
    return chooseReducedKind().isPresent();
  }

  /** Returns the limits that the leader must append as entry {@code index}, if any. */
  Optional<StateCounts> takeLimits(long index) {
    Optional<Kind> reduced = measuredIndex < limitsIndex ? Optional.empty() : chooseReducedKind();
    if (reduced.isPresent()) {
      limitsIndex = index;
      hasDelayedCommand = false;
    }
    return reduced.map(kind -> new StateCounts(Kind.REFUSAL.chooseLimit(kind, counts),
        Kind.REPLACED_SESSION.chooseLimit(kind, counts), Kind.PRODUCER.chooseLimit(kind, counts),
        Kind.ANONYMOUS_SESSION.chooseLimit(kind, counts)));
  }

  /**
   * Returns the refusal of a command that adds a session, consumers, a manifest or a large answer for which the node
   * has no room. Otherwise it counts them at once, {@code voterCount} times, because other leaders admit commands
   * meanwhile.
   */
  Optional<Failure> admitCommand(LogRequest.Control request, int commandBytes, int voterCount) {
    if (request.logId() == LogDescriptor.METADATA_LOG_ID) {
      return Optional.empty(); // Deleting a log needs a session of the metadata log.
    }
    if (state.getRetention().getDecisions().hasBacklog() && mayAddDecision(request.command())) {
      return Optional.of(Failure.of(ErrorCode.OVERLOADED, "the log has " + DecisionLog.MAX_UNSEALED_COUNT
          + " or more decision records that are not stored in pages yet; retry the command"));
    }
    long addedBytes = request.command() instanceof SessionCommand.OpenSession(String name)
        ? state.getSessions().estimateNameBytes(name, request.actor())
        : ConsumerMemory.estimateAddedBytes(state.getRetention(), request.command());
    if (commandBytes > MAX_SMALL_COMMAND_BYTES && state.getAnswerBytes() > MAX_SMALL_ANSWERS_BYTES) {
      addedBytes += commandBytes;
    }
    if (addedBytes == 0) {
      return Optional.empty();
    }
    long totalBytes = addedBytes * ConsumerMemory.countAffectedPartitions(state.getRetention(), request.command());
    if (!isExhausted(totalBytes)) {
      admittedBytes += addedBytes * voterCount;
      budget.addUsage(addedBytes * voterCount, 0);
      return Optional.empty();
    }
    // No session expires for a command that would be refused all the same.
    long reducibleBytes = Arrays.stream(Kind.values()).filter(this::canReduce).mapToLong(this::estimateBytes).sum();
    if (state.getRetention().getFormatVersion() >= FormatVersion.V4 && reducibleBytes > 0
        && !isExhausted(totalBytes - reducibleBytes)) {
      hasDelayedCommand = measuredIndex >= limitsIndex;
      return Optional.of(Failure.of(ErrorCode.OVERLOADED,
          "the leader is expiring the log's least recently used sessions to free memory; retry the command"));
    }
    return Optional.of(Failure.of(ErrorCode.LIMIT_EXCEEDED, "the leader's node has no memory for more sessions,"
        + " consumers, snapshots or commands above " + MAX_SMALL_COMMAND_BYTES + " bytes of this log, whose state"
        + " takes " + Units.formatSize(measuredBytes) + " of "
        + Units.formatSize(budget.getUsedBytes()) + " for all logs. Delete session names,"
        + " unregister consumers, lower snapshots-per-kind, use fewer"
        + " shards or partitions, or give the nodes a larger heap"));
  }

  /** Call it when a leadership ends, whose last entries may never be applied. */
  void forgetProposals() {
    limitsIndex = 0;
    hasDelayedCommand = false;
    unsubscribe();
  }

  void close() {
    if (!isClosed) {
      isClosed = true;
      unsubscribe();
      budget.addUsage(-measuredBytes - admittedBytes, -1);
    }
  }

  /** The commands of running producers and consumers add none. */
  private static boolean mayAddDecision(Command command) {
    return switch (command) {
      case SessionCommand.OpenSession _,SessionCommand.CloseSession _,ConsumerCommand.RecordRead _ -> false;
      case ConsumerCommand.Checkpoint checkpoint -> checkpoint.epoch() == ConsumerCommand.Checkpoint.ANY_EPOCH;
      default -> true;
    };
  }

  private void unsubscribe() {
    if (subscriber != null) {
      budget.removeSubscriber(subscriber);
      subscriber = null;
    }
  }

  private Optional<Kind> chooseReducedKind() {
    if (counts.refusalCount() > MAX_REFUSAL_COUNT) {
      return Optional.of(Kind.REFUSAL);
    }
    // The last eighth of a limit is left to the commands that arrive until the next measurement, also if the
    // log is the node's only one, whose share is the whole limit.
    boolean isShortage = hasDelayedCommand || isExhausted(0) || budget.isShortage(measuredBytes)
        || measuredBytes > budget.getLimitBytes() / 8 * 7;
    if (!isShortage && (measuredBytes <= budget.getShareBytes() || budget.getUsedBytes() <= budget.getLimitBytes())) {
      return Optional.empty();
    }
    return findLargest(Kind.REFUSAL, Kind.REPLACED_SESSION)
        .or(() -> isShortage ? findLargest(Kind.PRODUCER, Kind.ANONYMOUS_SESSION) : Optional.empty());
  }

  private Optional<Kind> findLargest(Kind... kinds) {
    return Arrays.stream(kinds).filter(this::canReduce).max(Comparator.comparingLong(this::estimateBytes));
  }

  /** A kind with a small part of the state is spared, since reducing it would not help. */
  private boolean canReduce(Kind kind) {
    return kind.getCount(counts) >= 2 * kind.minCount && estimateBytes(kind) >= measuredBytes / 8;
  }

  private long estimateBytes(Kind kind) {
    return (long) kind.heapBytes * kind.getCount(counts);
  }

  private boolean isExhausted(long addedBytes) {
    long ownBytes = measuredBytes + addedBytes;
    return ownBytes > budget.getLimitBytes() || ownBytes > budget.getShareBytes()
        && budget.getUsedBytes() + addedBytes > 2 * budget.getLimitBytes();
  }
}
