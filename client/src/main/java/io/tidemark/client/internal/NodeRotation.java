package io.tidemark.client.internal;

import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.model.Address;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Tries nodes in the order of a ranking, and backs off only after all of them have failed. */
final class NodeRotation {
  /** Bounds the time of a denial in a large cluster, where each node first waits for the metadata log. */
  private static final int MAX_REFUSAL_COUNT = 7;

  private final Supplier<List<Address>> ranking;
  private final Runnable onExhausted;
  private final Backoff backoff;
  private final Deque<Address> untriedNodes = new ArrayDeque<>();
  /** The refusals of the current round. Those of earlier rounds may concern credentials that were renewed since. */
  private final List<Failure> refusals = new ArrayList<>();
  private int roundSize;
  /** Whether a node of the current round has accepted the client, and failed for another reason. */
  private boolean hasOtherAnswer;

  NodeRotation(Supplier<List<Address>> ranking, RandomGenerator random) {
    this(ranking, () -> {}, random);
  }

  /** {@code onExhausted} runs whenever all nodes have failed. */
  NodeRotation(Supplier<List<Address>> ranking, Runnable onExhausted, RandomGenerator random) {
    this.ranking = ranking;
    this.onExhausted = onExhausted;
    backoff = new Backoff(random);
  }

  /** Returns the next node, or null if the ranking is empty. */
  @Nullable
  Address selectNode() {
    if (untriedNodes.isEmpty()) {
      untriedNodes.addAll(ranking.get());
      roundSize = untriedNodes.size();
      refusals.clear();
      hasOtherAnswer = false;
    }
    return untriedNodes.poll();
  }

  /** Returns the next nodes of the current round, without selecting them. */
  List<Address> peekNodes(int maxCount) {
    return untriedNodes.stream().limit(maxCount).toList();
  }

  /** Makes an untried node the next selection, and puts back {@code skipped}; false if it is not untried. */
  boolean trySwapNode(Address next, Address skipped) {
    boolean isUntried = untriedNodes.remove(next);
    if (isUntried) {
      untriedNodes.addFirst(next);
      untriedNodes.addLast(skipped);
    }
    return isUntried;
  }

  /** Makes the next selection start with the best node of a new ranking. */
  void restart() {
    untriedNodes.clear();
  }

  /**
   * Counts a failed attempt, and returns the reason if the operation must end. A minority that refuses the client may
   * be misconfigured, cut off from the current rights or in the middle of an upgrade, so the others are tried.
   *
   * @param handshakeRefusal why the node refused the connection, or null
   */
  @Nullable
  Failure recordFailure(Failure attemptFailure, @Nullable Failure handshakeRefusal) {
    if (handshakeRefusal != null || Failures.isUnconfirmedDenial(attemptFailure)) {
      refusals.add(Objects.requireNonNullElse(handshakeRefusal, attemptFailure));
    } else {
      hasOtherAnswer |= !Failures.isConnectionLoss(attemptFailure);
    }
    if (refusals.stream().filter(failure -> !failure.isUnconfirmed()).count() > roundSize / 2) {
      return refusals.stream().filter(failure -> !failure.isUnconfirmed()).findFirst().orElseThrow();
    }
    // Without a majority of the metadata log no node can confirm a denial, and the nodes' copies apply.
    boolean isDenied = refusals.size() >= MAX_REFUSAL_COUNT
        || untriedNodes.isEmpty() && !hasOtherAnswer;
    return isDenied ? refusals.stream().filter(Failure::isUnconfirmed).findFirst().orElse(null) : null;
  }

  long nextDelayNanos() {
    if (!untriedNodes.isEmpty()) {
      return 0;
    }
    onExhausted.run();
    return backoff.nextDelayNanos();
  }

  void resetBackoff() {
    backoff.reset();
    refusals.clear();
  }
}
