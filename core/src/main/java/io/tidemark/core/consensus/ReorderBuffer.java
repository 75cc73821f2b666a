package io.tidemark.core.consensus;

import io.tidemark.core.log.Entry;
import io.tidemark.protocol.message.ConsensusMessage;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Holds the entries of one term's leader that have overtaken earlier ones on another route. They count as neither
 * received nor matched until they continue the log.
 */
final class ReorderBuffer {
  /** Holds one reference to each entry. */
  private record EarlyMessage(ConsensusMessage.AppendEntries append, List<Entry> entries, long sizeBytes) {}

  private final ConsensusContext context;
  private final Follower follower;
  private final NavigableMap<Long, EarlyMessage> messagesByPreviousIndex = new TreeMap<>();
  private Map<Integer, Long> sequencesByRelay = new TreeMap<>();
  private long sizeBytes;

  ReorderBuffer(ConsensusContext context, Follower follower) {
    this.context = context;
    this.follower = follower;
  }

  /** An early message that does not fit is dropped, and the leader finds the gap as it finds any lost message. */
  void onRoutedEntries(ConsensusMessage.RoutedEntries message, List<Entry> entries) {
    sequencesByRelay.merge(message.relayId(), message.sequence(), Math::max);
    if (entries.isEmpty()) {
      return;
    }
    ConsensusMessage.AppendEntries append = message.append();
    if (context.log().contains(append.previous())) {
      follower.onAppendEntries(append, entries);
      return;
    }
    long messageBytes = Entry.sumSizes(entries);
    EarlyMessage duplicate = messagesByPreviousIndex.get(append.previous().index());
    ReplicationMemory memory = context.host().getReplicationMemory();
    if ((duplicate == null || duplicate.sizeBytes() < messageBytes) && sizeBytes < EntrySender.MAX_WINDOW_BYTES
        && memory.getUnflushedBytes() + messageBytes < memory.getLimitBytes() / 2) {
      Optional.ofNullable(duplicate).ifPresent(this::releaseMessage);
      entries.forEach(Entry::retain);
      messagesByPreviousIndex.put(append.previous().index(),
          new EarlyMessage(append, entries, messageBytes));
      addBytes(messageBytes);
    }
  }

  /** Passes the messages that now continue the log to the follower. */
  void deliverMessages() {
    while (!messagesByPreviousIndex.isEmpty()
        && context.log().contains(messagesByPreviousIndex.firstEntry().getValue().append().previous())) {
      EarlyMessage message = messagesByPreviousIndex.pollFirstEntry().getValue();
      follower.onAppendEntries(message.append(), message.entries());
      releaseMessage(message);
    }
  }

  /**
   * Unlike a report, a receipt does not wait for the disk, so a stalled flush does not look like a slow route. It names
   * the missing entries only if the follower {@code canStore} them.
   */
  void sendReceipt(long receivedIndex, boolean canStore) {
    if (!sequencesByRelay.isEmpty()) {
      long lastMissingIndex = canStore && !messagesByPreviousIndex.isEmpty() ? messagesByPreviousIndex.firstKey() : 0;
      context.outbox().send(follower.getLeaderId(),
          new ConsensusMessage.RelayReceipt(sequencesByRelay, receivedIndex, lastMissingIndex));
      sequencesByRelay = new TreeMap<>();
    }
  }

  void releaseMessages() {
    messagesByPreviousIndex.values().forEach(this::releaseMessage);
    messagesByPreviousIndex.clear();
  }

  private void releaseMessage(EarlyMessage message) {
    message.entries().forEach(Entry::release);
    addBytes(-message.sizeBytes());
  }

  private void addBytes(long deltaBytes) {
    sizeBytes += deltaBytes;
    context.host().getReplicationMemory().addBytes(deltaBytes, deltaBytes);
  }
}
