package io.tidemark.simulation.network;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Takes the frames that match a predicate out of the network, until it is removed. */
public final class MessageRule {
  private final Predicate<Envelope> predicate;
  private final List<Runnable> deliveries = new ArrayList<>();
  private boolean active = true;
  private int matchCount;

  MessageRule(Predicate<Envelope> predicate) {
    this.predicate = predicate;
  }

  /** Lets later frames pass. Those already taken stay undelivered. */
  public void remove() {
    active = false;
  }

  /**
   * Delivers the frames taken so far, in order, even across a partition. A consensus message reaches the receiver's
   * current process; any other frame is lost if its connection has closed.
   */
  public void deliverMessages() {
    deliveries.forEach(Runnable::run);
    deliveries.clear();
  }

  /** Returns the number of frames taken. */
  public int getMatchCount() {
    return matchCount;
  }

  boolean isActive() {
    return active;
  }

  boolean interceptFrame(Envelope envelope, Runnable delivery) {
    if (!active || !predicate.test(envelope)) {
      return false;
    }
    matchCount++;
    deliveries.add(delivery);
    return true;
  }
}
