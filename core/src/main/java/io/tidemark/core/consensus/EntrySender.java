package io.tidemark.core.consensus;

import io.tidemark.core.log.Entry;
import io.tidemark.core.log.RaftSnapshot;
import io.tidemark.core.log.ReadTarget;
import io.tidemark.protocol.message.ConsensusMessage;

/** Streams committed entries to one read replica. They are the same in every term, so any replica can send them. */
final class EntrySender {
  private static final int MAX_MESSAGE_BYTES = 1 << 20;
  private static final int MAX_UNRECEIVED_BYTES = 8 << 20;

  private final ConsensusContext context;
  private final ReplicaLog log;
  private final int nodeId;
  private final long streamId;
  private final ByteWindow unreceived = new ByteWindow();
  private long sentIndex;
  private long lastRequestNanos;
  /** Set by the read replica, or after a failed read; its next request decides again. */
  private boolean paused;
  private boolean reading;
  private boolean closed;

  EntrySender(ConsensusContext context, int nodeId, ConsensusMessage.StreamRequest request) {
    this.context = context;
    this.nodeId = nodeId;
    log = context.log();
    streamId = request.streamId();
    sentIndex = request.receivedIndex();
  }

  long getStreamId() {
    return streamId;
  }

  boolean isExpired() {
    return context.getNanoTime() - lastRequestNanos > context.config().timeouts().getStreamExpiryNanos() && !reading;
  }

  void onRequest(ConsensusMessage.StreamRequest request) {
    lastRequestNanos = context.getNanoTime();
    paused = request.paused();
    unreceived.confirmUpTo(request.receivedIndex());
    sentIndex = Math.max(sentIndex, request.receivedIndex());
    // Shows that this replica is alive, and reveals the loss of the last messages.
    context.outbox().send(nodeId, new ConsensusMessage.StreamEntries(streamId, sentIndex));
  }

  /** Sends what the window allows. */
  void sendEntries() {
    while (!paused && !reading && unreceived.getSizeBytes() < MAX_UNRECEIVED_BYTES
        && sentIndex < log.getCommittedPrefix().index()) {
      reading = true;
      if (log.isDeleted(sentIndex + 1)) {
        sendCheckpoint();
      } else {
        readAndSendEntries();
      }
    }
  }

  void close() {
    closed = true;
  }

  private void readAndSendEntries() {
    boolean cached = log.isCached(sentIndex + 1);
    log.readEntries(new ReadTarget(ReadTarget.Key.INDEX, sentIndex + 1), log.getCommittedPrefix().index(),
        MAX_MESSAGE_BYTES, entries -> {
          reading = false;
          paused |= entries.isEmpty();
          if (!closed && !entries.isEmpty()) {
            context.outbox().send(nodeId,
                new ConsensusMessage.StreamEntries(streamId, entries.getFirst().getIndex() - 1),
                entries.stream().map(Entry::retainFrame).toList());
            sentIndex = Math.max(sentIndex, entries.getLast().getIndex());
            unreceived.addSpan(sentIndex, entries.stream().mapToLong(Entry::getSize).sum());
          }
          if (!cached) {
            context.host().requestDrain();
          }
        });
  }

  private void sendCheckpoint() {
    if (!log.canOfferCheckpoint()) {
      reading = false;
      paused = true;
      return;
    }
    log.getStorage().readCheckpoint(log.getSegments().getFirstStart().getIndex(), checkpoint -> {
      reading = false;
      paused |= checkpoint.isEmpty();
      if (!closed && checkpoint.isPresent()) {
        context.outbox().send(nodeId,
            new ConsensusMessage.StreamSnapshot(RaftSnapshot.CODEC.encode(checkpoint.get()),
                context.activations().getActivations()));
        sentIndex = Math.max(sentIndex, checkpoint.get().tail().getIndex());
      }
      context.host().requestDrain();
    });
  }
}
