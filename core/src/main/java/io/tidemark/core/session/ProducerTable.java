package io.tidemark.core.session;

import io.tidemark.core.Invariants;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.record.ProducerBatch;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The sessions of Kafka producers. The cluster allocates their ids, so a session opens with its first batch and not
 * with a command. Sessions expire by count, least recently used first. An expired id stays refused: its first batch
 * could otherwise be stored a second time.
 *
 * <p>
 * A producer's batch passes through the log as a {@link LogRequest.Append} whose session id is the complement of the
 * producer id, whose sequence holds the first record's number and the record count, and whose last number is the
 * content hash.
 */
public final class ProducerTable {
  /** The session id of a batch that is stored without a check for duplicates. */
  public static final long NO_SESSION = Long.MIN_VALUE;
  /** A node hands out the ids that share all higher bits in increasing order. */
  public static final int BLOCK_BITS = 20;
  static final int MAX_PRODUCERS = 4096;
  static final int MAX_EXPIRED_BLOCKS = 4096;
  /** Kafka clients have at most this many batches unanswered. */
  private static final int WINDOW_BATCHES = 5;

  record StoredBatch(int sequence, int recordCount, long contentHash, long baseOffset) {}

  record Producer(long producerId, boolean closed, List<StoredBatch> window) {
    Producer copyWindow() {
      return new Producer(producerId, closed, new ArrayList<>(window));
    }
  }

  record Image(List<Producer> producers, List<Long> highestExpiredIds, long lowestBlock) {}

  /** Least recently used first. */
  private final LinkedHashMap<Long, Producer> producers = new LinkedHashMap<>();
  private final NavigableMap<Long, Long> highestExpiredIdByBlock = new TreeMap<>();
  /** All ids of lower blocks count as expired. */
  private long lowestBlock;

  /** Returns the request under which the log orders {@code batch}. */
  public static LogRequest.Append createAppend(long logId, ProducerBatch batch) {
    return new LogRequest.Append(logId, batch.producerId() < 0 ? NO_SESSION : ~batch.producerId(),
        (long) batch.sequence() << Integer.SIZE | batch.recordCount(), 0, batch.contentHash());
  }

  void restoreImage(Image image) {
    image.producers().forEach(producer -> producers.put(producer.producerId(),
        producer.copyWindow()));
    image.highestExpiredIds().forEach(producerId -> highestExpiredIdByBlock.put(producerId >> BLOCK_BITS, producerId));
    lowestBlock = image.lowestBlock();
  }

  Image toImage() {
    return new Image(producers.values().stream().map(Producer::copyWindow).toList(),
        List.copyOf(highestExpiredIdByBlock.values()), lowestBlock);
  }

  /** Returns the answer to a batch that must not be stored, or null if it is the producer's next one. */
  @Nullable
  Response checkBatch(LogRequest.Append append) {
    if (append.sessionId() == NO_SESSION) {
      return null;
    }
    long producerId = ~append.sessionId();
    StoredBatch batch = unpackBatch(append.sequence(), append.lastNumber(), 0);
    Producer producer = producers.get(producerId);
    if (producer == null && isExpired(producerId)) {
      return Failure.of(ErrorCode.SESSION_EXPIRED, "producer " + producerId + " has expired: a log keeps its "
          + MAX_PRODUCERS + " most recently used producers. Create a new producer");
    }
    if (producer == null) {
      return batch.sequence() == 0 ? null : createGapFailure(producerId, 0, batch);
    }
    return producer.closed() ? createClosedFailure(producerId) : checkSequence(producer, batch);
  }

  void recordBatch(long sessionId, long sequence, long contentHash, long baseOffset) {
    if (sessionId == NO_SESSION) {
      return;
    }
    Producer producer = producers.get(~sessionId);
    if (producer == null) {
      producer = new Producer(~sessionId, false, new ArrayList<>(WINDOW_BATCHES));
    }
    Invariants.checkInvariant(!producer.closed(), "closed producer %s cannot take a batch at offset %s",
        producer.producerId(), baseOffset);
    if (producer.window().size() == WINDOW_BATCHES) {
      producer.window().removeFirst();
    }
    producer.window().add(unpackBatch(sequence, contentHash, baseOffset));
    storeProducer(producer);
  }

  void closeSession(long sessionId) {
    if (sessionId != NO_SESSION) {
      storeProducer(new Producer(~sessionId, true, List.of()));
    }
  }

  /** Returns the answer to every batch of a producer that has changed its epoch. */
  public static Failure createClosedFailure(long producerId) {
    return Failure.of(ErrorCode.SESSION_FENCED, "producer " + producerId + " changed its epoch after a failed send, "
        + "so its retries can no longer be told from new records. Create a new producer");
  }

  private static @Nullable Response checkSequence(Producer producer, StoredBatch batch) {
    StoredBatch last = producer.window().getLast();
    long endSequence = (long) last.sequence() + last.recordCount();
    int expectedSequence = (int) (endSequence & Integer.MAX_VALUE);
    // kafkajs restarts at 0 one number early, and wherever the batch that reached that number ended.
    if (batch.sequence() == expectedSequence || batch.sequence() == 0 && endSequence >= Integer.MAX_VALUE) {
      return null;
    }
    for (StoredBatch stored : producer.window()) {
      if (stored.sequence() == batch.sequence()) {
        return stored.recordCount() == batch.recordCount() && stored.contentHash() == batch.contentHash()
            ? new Response.Appended(stored.baseOffset())
            : Failure.of(ErrorCode.INVALID_ARGUMENT, "producer " + producer.producerId() + " reused sequence "
                + batch.sequence() + " for other records, which were not stored. With kafkajs, await each send()");
      }
    }
    boolean isAhead = (batch.sequence() - expectedSequence & Integer.MAX_VALUE) < 1 << 30;
    return isAhead
        ? createGapFailure(producer.producerId(), expectedSequence, batch)
        : Failure.of(ErrorCode.OUTCOME_UNKNOWN, "sequence " + batch.sequence() + " of producer " + producer.producerId()
            + " starts none of the last " + WINDOW_BATCHES + " batches, whose offsets the log remembers");
  }

  private static Failure createGapFailure(long producerId, int expectedSequence, StoredBatch batch) {
    return Failure.of(ErrorCode.SEQUENCE_GAP, "producer " + producerId + " must continue at sequence "
        + expectedSequence + ", not " + batch.sequence() + "; resend from there");
  }

  private static StoredBatch unpackBatch(long sequence, long contentHash, long baseOffset) {
    return new StoredBatch((int) (sequence >> Integer.SIZE), (int) sequence, contentHash, baseOffset);
  }

  private boolean isExpired(long producerId) {
    long block = producerId >> BLOCK_BITS;
    return block < lowestBlock || producerId <= highestExpiredIdByBlock.getOrDefault(block, -1L);
  }

  private void storeProducer(Producer producer) {
    producers.putLast(producer.producerId(), producer);
    if (producers.size() > MAX_PRODUCERS) {
      long expiredId = producers.pollFirstEntry().getKey();
      highestExpiredIdByBlock.merge(expiredId >> BLOCK_BITS, expiredId, Math::max);
    }
    if (highestExpiredIdByBlock.size() > MAX_EXPIRED_BLOCKS) {
      lowestBlock = Math.max(lowestBlock, highestExpiredIdByBlock.pollFirstEntry().getKey() + 1);
    }
  }
}
