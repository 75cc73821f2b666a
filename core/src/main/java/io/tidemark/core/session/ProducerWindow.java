package io.tidemark.core.session;

import io.tidemark.protocol.message.SessionResponse;
import java.util.List;

/**
 * The last stored batches of a Kafka producer, all of one epoch.
 *
 * @param baseOffsets in increasing order; empty if the log does not know the producer
 * @param endOffset the offset after the last batch
 * @param nextSequence the sequence after the last batch
 * @param maxTimestamp the highest timestamp of all the producer's records, or 0 if that is unknown. For an expired
 *        producer it is a positive upper bound
 * @param lastContentHash the content hash of the last batch
 * @param appendTimeMillis the leader's time of the last batch, or 0 if that is unknown
 */
public record ProducerWindow(int epoch, List<Long> baseOffsets, long endOffset, int nextSequence, long maxTimestamp,
    long lastContentHash, long appendTimeMillis) {
  public static final ProducerWindow EMPTY = new ProducerWindow(0, List.of(), 0, 0, 0, 0, 0);

  public SessionResponse.ProducerDescribed toResponse() {
    return new SessionResponse.ProducerDescribed(epoch, baseOffsets, nextSequence, maxTimestamp, lastContentHash,
        appendTimeMillis);
  }
}
