package io.tidemark.client.internal;

import io.tidemark.protocol.model.Address;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Tries nodes in the order of a ranking, and backs off only after all of them have failed. */
final class NodeRotation {
  private final Supplier<List<Address>> ranking;
  private final Runnable onExhausted;
  private final Backoff backoff;
  private final Deque<Address> untriedNodes = new ArrayDeque<>();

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
    }
    return untriedNodes.poll();
  }

  /** Makes the next selection start with the best node of a new ranking. */
  void restart() {
    untriedNodes.clear();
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
  }
}
