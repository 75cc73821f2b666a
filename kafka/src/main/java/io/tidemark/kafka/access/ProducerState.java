package io.tidemark.kafka.access;

import io.tidemark.core.consensus.Leader;
import io.tidemark.core.replica.Replica;
import io.tidemark.core.session.ProducerWindow;

/**
 * What the local replica has applied of a producer.
 *
 * @param hasLeaderChanged whether this replica leads, had a predecessor, and has stored no batch of the producer
 *        in {@code term}
 */
public record ProducerState(ProducerWindow window, long term, boolean hasLeaderChanged) {
  static final ProducerState UNKNOWN = new ProducerState(ProducerWindow.EMPTY, 0, false);

  /** Call it on the replica's loop. */
  static ProducerState readFrom(Replica replica, long producerId) {
    ProducerWindow window = replica.describeProducer(producerId);
    Leader leader = replica.getRaft().getLeader();
    long term = replica.getRaft().getTerm();
    return new ProducerState(window, term,
        leader != null && term > 1 && window.endOffset() <= leader.getTermStartOffset());
  }
}
