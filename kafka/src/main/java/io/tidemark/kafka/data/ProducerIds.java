package io.tidemark.kafka.data;

import io.tidemark.core.session.ProducerTable;
import io.tidemark.kafka.wire.KafkaError;
import io.tidemark.kafka.wire.Reply;
import io.tidemark.kafka.wire.Request;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.concurrent.CompletableFuture;

/**
 * Allocates producer ids without asking another node, so that a producer can start while the metadata log has no
 * majority, and so that no id repeats after a restore. A block's number is the second of its allocation followed by the
 * node id; it thus grows with time, as the logs' record of expired ids expects. The first id within a block is random,
 * in case a clock is set back. Thread-safe.
 */
public final class ProducerIds {
  /** 2020-01-01. The remaining 31 bits of a block's number last until 2088. */
  private static final long ORIGIN_SECONDS = 1_577_836_800;
  private static final int NODE_BITS = 12;
  private static final long BLOCK_SIZE = 1L << ProducerTable.BLOCK_BITS;

  private final int nodeId;
  private final InstantSource clock;
  private final SecureRandom random = new SecureRandom();
  private long blockSeconds = Long.MIN_VALUE;
  private long nextId;
  private long blockEndId;

  public ProducerIds(int nodeId, InstantSource clock) {
    this.nodeId = nodeId;
    this.clock = clock;
  }

  public CompletableFuture<Reply> handleInitProducerId(Request request) {
    return CompletableFuture.completedFuture(request.readNullableString() == null
        ? createReply(KafkaError.NONE, allocateId())
        : createReply(KafkaError.INVALID_REQUEST, -1));
  }

  synchronized long allocateId() {
    if (nextId == blockEndId) {
      blockSeconds = Math.max(blockSeconds + 1, clock.instant().getEpochSecond() - ORIGIN_SECONDS);
      long block = Math.floorMod(blockSeconds, (long) Integer.MAX_VALUE) << NODE_BITS | nodeId % (1 << NODE_BITS);
      nextId = block * BLOCK_SIZE + random.nextLong(BLOCK_SIZE / 2);
      blockEndId = (block + 1) * BLOCK_SIZE;
    }
    return nextId++;
  }

  private static Reply createReply(KafkaError error, long producerId) {
    return output -> output.writeThrottleTime(0).writeError(error).writeLong(producerId)
        .writeShort(producerId < 0 ? -1 : 0);
  }
}
