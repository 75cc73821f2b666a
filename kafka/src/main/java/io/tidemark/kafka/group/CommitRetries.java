package io.tidemark.kafka.group;

import io.tidemark.kafka.access.Caller;
import io.tidemark.kafka.wire.ClientSoftware;
import io.tidemark.kafka.wire.KafkaError;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import java.time.Duration;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.LongSupplier;

/**
 * The connections on which kafkajs may still repeat a failed {@code commitOffsets()}. It sends each retry with the
 * generation that is current by then. A commit fails in a way that it repeats only by a retriable error, or with its
 * connection, after which the client names its member id on a new one. A join after the error of a fetch has the
 * same effect, since it does not wait for the batches of other brokers. Thread-safe.
 */
final class CommitRetries {
  /** The default request timeout of kafkajs, plus its longest default backoff. */
  static final long MAX_RETRY_INTERVAL_NANOS = Duration.ofSeconds(60).toNanos();
  /** Above the backoff that the guide recommends, so that all retries arrive before the join that a refusal causes. */
  static final long REFUSAL_DELAY_NANOS = Duration.ofMillis(1_500).toNanos();
  static final Failure REFUSAL = Failure.of(ErrorCode.CONSUMER_FENCED,
      "after a rewind or restore and a fault, the commit may be an old one of kafkajs; the member must join again");

  /** {@code sinceNanos} is the time of the last failure or join; before a join, retries may go to another node. */
  private record State(boolean mayRetry, long sinceNanos) {}

  /** {@code startNanos} is the time of the first join after a failure, if {@code hasJoined}. */
  record RetryPeriod(boolean hasJoined, long startNanos) {
    static final RetryPeriod BEFORE_JOIN = new RetryPeriod(false, 0);

    RetryPeriod withJoin(long nowNanos) {
      return hasJoined ? this : new RetryPeriod(true, nowNanos);
    }

    boolean hasEnded(long nowNanos) {
      return hasJoined && nowNanos - startNanos > MAX_RETRY_INTERVAL_NANOS;
    }
  }

  private final Map<Caller, State> states = new WeakHashMap<>();
  private final Map<Caller, RetryPeriod> retryPeriods = new WeakHashMap<>();
  private final LongSupplier nanoClock;

  CommitRetries(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  synchronized boolean mayRetry(Caller caller) {
    State state = states.get(caller);
    return state != null && state.mayRetry();
  }

  /** Returns whether the backoff of a failed commit may not have ended, so that no refusal has ended its retries. */
  synchronized boolean hasPendingRetry(Caller caller) {
    RetryPeriod period = retryPeriods.get(caller);
    return period != null && !period.hasEnded(nanoClock.getAsLong());
  }

  synchronized void recordRequest(Caller caller, String memberId) {
    if (Group.isAssignedId(memberId) && !states.containsKey(caller)) {
      recordFailure(caller);
    }
  }

  /** Records a join with a former member's id. After error 25 of a heartbeat or commit, kafkajs joins without one. */
  synchronized void recordUnpromptedJoin(Caller caller) {
    putState(caller, true);
  }

  synchronized void recordJoin(Caller caller) {
    putState(caller, mayRetry(caller));
    retryPeriods.computeIfPresent(caller, (_, period) -> period.withJoin(nanoClock.getAsLong()));
  }

  synchronized void recordCommit(Caller caller, KafkaError error) {
    if (error == KafkaError.COORDINATOR_LOAD_IN_PROGRESS || error == KafkaError.NOT_COORDINATOR
        || error == KafkaError.UNKNOWN_TOPIC_OR_PARTITION) {
      recordFailure(caller);
    }
  }

  /** Call it for a member of the current generation, whose retries reach this node. */
  synchronized void recordHeartbeat(Caller caller) {
    State state = states.get(caller);
    if (state != null && state.mayRetry() && nanoClock.getAsLong() - state.sinceNanos() > MAX_RETRY_INTERVAL_NANOS) {
      putState(caller, false);
    }
  }

  private void recordFailure(Caller caller) {
    putState(caller, true);
    if (caller.getSoftware() == ClientSoftware.UNNAMED) {
      retryPeriods.put(caller, RetryPeriod.BEFORE_JOIN);
    }
  }

  private void putState(Caller caller, boolean mayRetry) {
    if (caller.getSoftware() == ClientSoftware.UNNAMED) {
      states.put(caller, new State(mayRetry, nanoClock.getAsLong()));
    }
  }
}
