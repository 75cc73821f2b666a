package io.tidemark.kafka.group;

import io.tidemark.kafka.wire.Request;
import io.tidemark.protocol.message.Response;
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
  private volatile boolean hasDescribedGroups;

  /** Records that the client has described groups, which tools do and consumers do not. */
  void markAsTool() {
    hasDescribedGroups = true;
  }

  /** Returns whether the client acts for an operator, and reads no records at the offsets that it reads or commits. */
  boolean isTool(Request request) {
    return hasDescribedGroups || request.hasAdminClientId();
  }

  synchronized void recordEpoch(String logName, String groupId, long epoch) {
    epochs.putLast(new Key(logName, groupId), epoch);
    if (epochs.size() > MAX_ENTRY_COUNT) {
      epochs.pollFirstEntry();
    }
  }

  synchronized boolean hasEpoch(String logName, String groupId) {
    return epochs.containsKey(new Key(logName, groupId));
  }

  synchronized void forgetEpoch(String logName, String groupId) {
    epochs.remove(new Key(logName, groupId));
  }

  /** Returns whether the consumer was moved or opened since the connection observed it, or awaits its next reader. */
  synchronized boolean isStale(String logName, String groupId, Response.StartPoint start) {
    Long observed = epochs.get(new Key(logName, groupId));
    return start.epochUse().awaitsReader() || observed != null && observed != ConsumerLease.getEpoch(start)
        && observed != start.epochUse().previousEpoch();
  }
}
