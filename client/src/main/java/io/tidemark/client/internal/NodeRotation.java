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
  private final Backoff backoff;
  private final Deque<Address> untriedNodes = new ArrayDeque<>();

  NodeRotation(Supplier<List<Address>> ranking, RandomGenerator random) {
    this.ranking = ranking;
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

  long nextDelayNanos() {
    return untriedNodes.isEmpty() ? backoff.nextDelayNanos() : 0;
  }

  void resetBackoff() {
    backoff.reset();
  }
}
