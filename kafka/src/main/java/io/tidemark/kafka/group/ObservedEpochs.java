package io.tidemark.kafka.group;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The consumer epochs under which one connection last read or committed checkpoints. They fence a client outside a
 * group's membership, whose commits carry no generation. Thread-safe.
 */
public final class ObservedEpochs {
  /** Beyond this count, the entry that was recorded longest ago is dropped. */
  private static final int MAX_ENTRY_COUNT = 16_384;

  private record Key(String logName, String groupId) {}

  private final SequencedMap<Key, Long> epochs = new LinkedHashMap<>();

  synchronized void recordEpoch(String logName, String groupId, long epoch) {
    epochs.putLast(new Key(logName, groupId), epoch);
    if (epochs.size() > MAX_ENTRY_COUNT) {
      epochs.pollFirstEntry();
    }
  }

  /** Returns whether the connection has observed an epoch other than {@code currentEpoch}. */
  synchronized boolean isStale(String logName, String groupId, long currentEpoch) {
    return epochs.getOrDefault(new Key(logName, groupId), currentEpoch) != currentEpoch;
  }
}
