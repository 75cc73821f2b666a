package io.tidemark.http.operations;

import io.tidemark.http.routing.Call;
import io.tidemark.protocol.model.Identity;
import java.util.LinkedHashMap;
import java.util.OptionalLong;

/**
 * What this node has recently sent to the readers of each consumer. It supplies the epoch of a checkpoint that names
 * none. Thread-safe.
 */
public final class ConsumerReads {
  private static final int MAX_READ_COUNT = 16_384;

  private record Key(Identity identity, String logName, String consumerName) {}

  private record Read(long epoch, long endOffset) {}

  private final LinkedHashMap<Key, Read> reads = new LinkedHashMap<>();

  /** Records that a read that began in {@code epoch} is about to send the records below {@code endOffset}. */
  synchronized void recordRead(Call call, String consumerName, long epoch, long endOffset) {
    Key key = new Key(call.getIdentity(), call.getLogName(), consumerName);
    Read previous = reads.get(key);
    if (previous == null || epoch > previous.epoch() || epoch == previous.epoch() && endOffset > previous.endOffset()) {
      reads.putLast(key, new Read(epoch, endOffset));
    }
    if (reads.size() > MAX_READ_COUNT) {
      reads.pollFirstEntry();
    }
  }

  /** Forgets the earlier reads unless they had {@code epoch}, the current one; a new log has lower epochs. */
  synchronized void beginRead(Call call, String consumerName, long epoch) {
    reads.computeIfPresent(new Key(call.getIdentity(), call.getLogName(), consumerName),
        (_, previous) -> previous.epoch() == epoch ? previous : null);
  }

  /** Returns the epoch of the newest reads, if they reached {@code offset}. */
  synchronized OptionalLong findEpoch(Call call, String consumerName, long offset) {
    Read read = reads.get(new Key(call.getIdentity(), call.getLogName(), consumerName));
    return read != null && offset <= read.endOffset() ? OptionalLong.of(read.epoch()) : OptionalLong.empty();
  }
}
