package io.tidemark.core.session;

import io.tidemark.core.Invariants;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SessionResponse;
import io.tidemark.protocol.record.ProducerBatch;
import io.tidemark.protocol.record.ProducerHeader;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The sessions of Kafka producers. The cluster allocates their ids, so a session opens with its first batch and not
 * with a command. Sessions expire by count, least recently used first. An expired id is remembered: its first
 * batch could otherwise be stored a second time.
 *
 * <p>
 * After a failed send a client raises its epoch and numbers its records from 0 again, those that may be stored
 * included. They keep their order and their timestamps, so a new epoch is accepted if its first record is newer than
 * every stored one, or if the client has received the acknowledgement of every stored one.
 *
 * <p>
 * A producer's batch passes through the log as a {@link LogRequest.Append} whose session id is the complement of the
 * producer id, whose sequence holds the first record's number and the record count, whose first number is
 * {@link LogRequest.Produce#acknowledgedEndOffset}, and whose last number is the content hash.
 */
public final class ProducerTable {
  /** The session id of a batch that is stored without a check for duplicates. */
  public static final long NO_SESSION = Long.MIN_VALUE;
  /** The base offset in the answer to the retry of a stored batch that has left the window. */
  public static final long UNKNOWN_OFFSET = -1;
  /** A node hands out the ids that share all higher bits in increasing order. */
  public static final int BLOCK_BITS = 20;
  static final int MAX_PRODUCERS = 4096;
  static final int MAX_EXPIRED_BLOCKS = 4096;
  /** Kafka clients have at most this many batches unanswered. */
  public static final int WINDOW_BATCHES = 5;

  record StoredBatch(int sequence, int recordCount, long contentHash, long baseOffset) {}

  /**
   * @param closed set by a command that only format 1 proposed
   * @param maxTimestamp the highest timestamp of the producer's records in this log, or 0 if that is unknown
   * @param firstSequence the sequence at which the log began to store this epoch, or 0 after 2^30 records
   * @param appendTimeMillis the leader's time of the last batch, or 0 if that precedes format 4
   */
  record Producer(long producerId, boolean closed, List<StoredBatch> window, int epoch, long maxTimestamp,
      int firstSequence, long appendTimeMillis) {
    Producer copyWindow() {
      return new Producer(producerId, closed, new ArrayList<>(window), epoch, maxTimestamp, firstSequence,
          appendTimeMillis);
    }
  }

  record Image(List<Producer> producers, List<Long> highestExpiredIds, long lowestBlock,
      List<ExpiredProducers.Gap> unexpiredIds, long maxExpiredTimestamp) {}

  /** Least recently used first. */
  private final LinkedHashMap<Long, Producer> producers = new LinkedHashMap<>();
  private final ExpiredProducers expired = new ExpiredProducers();

  /** Returns the request under which the log orders {@code batch}, if nothing is known about its predecessor. */
  public static LogRequest.Append createAppend(long logId, ProducerBatch batch) {
    return createAppend(logId, batch, 0);
  }

  /** Returns the request under which the log orders {@code batch}. */
  public static LogRequest.Append createAppend(long logId, ProducerBatch batch, long acknowledgedEndOffset) {
    return new LogRequest.Append(logId, batch.producerId() < 0 ? NO_SESSION : ~batch.producerId(),
        (long) batch.sequence() << Integer.SIZE | batch.recordCount(), acknowledgedEndOffset, batch.contentHash());
  }

  /** Returns the answer to a batch of a new epoch that may repeat stored records. */
  public static Failure createEpochFailure(long producerId) {
    return Failure.of(ErrorCode.SESSION_EXPIRED, "producer " + producerId + " changed its epoch after a failed send, "
        + "and its retries cannot be told from new records. Create a new producer");
  }

  void restoreImage(Image image) {
    image.producers().forEach(producer -> producers.put(producer.producerId(),
        producer.copyWindow()));
    expired.restoreImage(image);
  }

  Image toImage() {
    return expired.createImage(producers.values().stream().map(Producer::copyWindow).toList());
  }

  /**
   * Returns the answer to a batch that must not be stored, or null if it is the producer's next one.
   * {@link ErrorCode#SESSION_FENCED} means that the batch is not stored and can be sent again in a new epoch.
   */
  @Nullable
  Response checkBatch(LogRequest.Append append, ProducerHeader header) {
    if (append.sessionId() == NO_SESSION) {
      return null;
    }
    long producerId = ~append.sessionId();
    StoredBatch batch = unpackBatch(append.sequence(), append.lastNumber(), 0);
    Producer producer = producers.get(producerId);
    if (producer == null) {
      if (expired.containsId(producerId)) {
        return checkExpiredProducer(producerId, batch, header);
      }
      // The earlier batches went to a deleted log of the same name, or were discarded by a restore.
      return append.firstNumber() == LogRequest.Produce.NO_PENDING_PREDECESSOR
          ? null
          : checkFirstSequence(producerId, batch);
    }
    if (producer.closed() || header.epoch() < producer.epoch()) {
      return createEpochFailure(producerId);
    }
    StoredBatch last = producer.window().getLast();
    boolean followsLast = append.firstNumber() == last.baseOffset() + last.recordCount();
    if (header.epoch() == producer.epoch()) {
      return checkSequence(producer, batch, followsLast);
    }
    return batch.sequence() != 0 || followsLast || isNewer(header, producer.maxTimestamp())
        ? checkFirstSequence(producerId, batch)
        : createEpochFailure(producerId);
  }

  void recordBatch(long sessionId, long sequence, long contentHash, long baseOffset, ProducerHeader header,
      long appendTimeMillis) {
    if (sessionId == NO_SESSION) {
      return;
    }
    Producer producer = producers.get(~sessionId);
    if (producer == null) {
      producer = new Producer(~sessionId, false, new ArrayList<>(WINDOW_BATCHES), 0,
          expired.containsId(~sessionId) ? expired.getMaxTimestamp() : 0, 0, 0);
    }
    Invariants.checkInvariant(!producer.closed(), "closed producer %s cannot take a batch at offset %s",
        producer.producerId(), baseOffset);
    List<StoredBatch> window = producer.window();
    if (header.epoch() != producer.epoch()) {
      window.clear();
    } else if (window.size() == WINDOW_BATCHES) {
      window.removeFirst();
    }
    StoredBatch batch = unpackBatch(sequence, contentHash, baseOffset);
    int firstSequence = window.isEmpty() ? batch.sequence() : producer.firstSequence();
    window.add(batch);
    storeProducer(new Producer(~sessionId, false, window, header.epoch(),
        Math.max(producer.maxTimestamp(), Math.max(header.firstTimestamp(), header.maxTimestamp())),
        isAtOrAfter(batch.sequence(), firstSequence) ? firstSequence : 0, appendTimeMillis));
  }

  /** Returns 0 if the producer or its timestamps are unknown. */
  long getMaxTimestamp(long sessionId) {
    Producer producer = producers.get(~sessionId);
    return producer == null ? 0 : producer.maxTimestamp();
  }

  ProducerWindow describeProducer(long producerId) {
    Producer producer = producers.get(producerId);
    if (producer == null && expired.containsId(producerId)) {
      return new ProducerWindow(0, List.of(), 0, 0,
          expired.getMaxTimestamp() > 0 ? expired.getMaxTimestamp() : Long.MAX_VALUE, 0, 0);
    }
    if (producer == null || producer.closed()) {
      return ProducerWindow.EMPTY;
    }
    StoredBatch last = producer.window().getLast();
    return new ProducerWindow(producer.epoch(), producer.window().stream().map(StoredBatch::baseOffset).toList(),
        last.baseOffset() + last.recordCount(), (last.sequence() + last.recordCount()) & Integer.MAX_VALUE,
        producer.maxTimestamp(), last.contentHash(), producer.appendTimeMillis());
  }

  void closeSession(long sessionId) {
    if (sessionId != NO_SESSION) {
      Producer producer = producers.get(~sessionId);
      storeProducer(
          new Producer(~sessionId, true, List.of(), 0, producer == null ? 0 : producer.maxTimestamp(), 0, 0));
    }
  }

  /** kafkajs gives a retry new timestamps, but it never raises its epoch. */
  private @Nullable Failure checkExpiredProducer(long producerId, StoredBatch batch, ProducerHeader header) {
    boolean isNew = isNewer(header, expired.getMaxTimestamp());
    return isNew && header.epoch() > 0 && batch.sequence() == 0
        ? null
        : Failure.of(isNew ? ErrorCode.SESSION_FENCED : ErrorCode.SESSION_EXPIRED, "producer " + producerId
            + " has expired: a log keeps its " + MAX_PRODUCERS
            + " most recently used producers, and fewer on a node that is short of memory. "
            + "Create a new producer");
  }

  private static boolean isNewer(ProducerHeader header, long maxStoredTimestamp) {
    return maxStoredTimestamp > 0 && header.firstTimestamp() > maxStoredTimestamp;
  }

  private static @Nullable Failure checkFirstSequence(long producerId, StoredBatch batch) {
    return batch.sequence() == 0 ? null : createGapFailure(producerId, 0, batch);
  }

  private static @Nullable Response checkSequence(Producer producer, StoredBatch batch, boolean followsLast) {
    StoredBatch last = producer.window().getLast();
    long endSequence = (long) last.sequence() + last.recordCount();
    int expectedSequence = (int) (endSequence & Integer.MAX_VALUE);
    // kafkajs restarts at 0 one number early, and wherever the batch that reached that number ended. From other
    // clients, 0 in place of 2^31 - 1 means that the batch with that number is missing.
    boolean mayRestart = endSequence > Integer.MAX_VALUE || endSequence == Integer.MAX_VALUE && followsLast;
    if (batch.sequence() == expectedSequence || batch.sequence() == 0 && mayRestart) {
      return null;
    }
    for (StoredBatch stored : producer.window()) {
      if (stored.sequence() == batch.sequence()) {
        return stored.recordCount() == batch.recordCount() && stored.contentHash() == batch.contentHash()
            ? new SessionResponse.Appended(stored.baseOffset())
            : Failure.of(ErrorCode.INVALID_ARGUMENT, "producer " + producer.producerId() + " reused sequence "
                + batch.sequence() + " for other records, which were not stored. With kafkajs, await each send()");
      }
    }
    if (isAtOrAfter(batch.sequence(), expectedSequence)) {
      return createGapFailure(producer.producerId(), expectedSequence, batch);
    }
    if (batch.sequence() > producer.window().getFirst().sequence() && batch.sequence() > expectedSequence) {
      // librdkafka gives such a sequence to an unstored batch that the first batch of its epoch has overtaken.
      return Failure.of(ErrorCode.OUTCOME_UNKNOWN, "sequence " + batch.sequence() + " of producer "
          + producer.producerId() + " precedes its latest sequence 0, so the batch may never have been stored")
          .toConclusive();
    }
    if (producer.firstSequence() != 0 && !isAtOrAfter(batch.sequence(), producer.firstSequence())) {
      return Failure.of(ErrorCode.INVALID_ARGUMENT, "the log has stored producer " + producer.producerId()
          + " from sequence " + producer.firstSequence() + " on, so sequence " + batch.sequence() + " is not stored");
    }
    // The stored sequences have no gaps, so every record before the window is stored.
    return producer.window().size() == WINDOW_BATCHES
        && isAtOrAfter(producer.window().getFirst().sequence(), batch.sequence() + batch.recordCount())
            ? new SessionResponse.Appended(UNKNOWN_OFFSET)
            : Failure.of(ErrorCode.OUTCOME_UNKNOWN, "sequence " + batch.sequence() + " of producer "
                + producer.producerId() + " starts none of the last " + WINDOW_BATCHES + " batches, but overlaps them")
                .toConclusive();
  }

  /** Compares modulo 2^31. */
  public static boolean isAtOrAfter(int sequence, int otherSequence) {
    return (sequence - otherSequence & Integer.MAX_VALUE) < 1 << 30;
  }

  private static Failure createGapFailure(long producerId, int expectedSequence, StoredBatch batch) {
    return Failure.of(ErrorCode.SEQUENCE_GAP, "producer " + producerId + " must continue at sequence "
        + expectedSequence + ", not " + batch.sequence() + "; resend from there");
  }

  private static StoredBatch unpackBatch(long sequence, long contentHash, long baseOffset) {
    return new StoredBatch((int) (sequence >> Integer.SIZE), (int) sequence, contentHash, baseOffset);
  }

  private void storeProducer(Producer producer) {
    producers.putLast(producer.producerId(), producer);
    expireProducers(MAX_PRODUCERS);
  }

  int getProducerCount() {
    return producers.size();
  }

  void expireProducers(int maxCount) {
    while (producers.size() > maxCount) {
      Producer oldest = producers.pollFirstEntry().getValue();
      expired.addProducer(oldest.producerId(), oldest.maxTimestamp());
    }
  }
}
