package io.tidemark.core.consensus;

import io.tidemark.core.log.Entry;
import io.tidemark.protocol.message.ConsensusMessage;
import java.util.List;

/** Streams committed entries to one read replica. They are the same in every term, so any replica can send them. */
final class ReadReplicaStream implements EntrySender.Destination {
  private final ConsensusContext context;
  private final int nodeId;
  private final long streamId;
  private final EntrySender sender;
  private long lastRequestNanos;

  ReadReplicaStream(ConsensusContext context, int nodeId, ConsensusMessage.StreamRequest request) {
    this.context = context;
    this.nodeId = nodeId;
    streamId = request.streamId();
    sender = new EntrySender(context, this, nodeId, request.receivedIndex() + 1);
  }

  long getStreamId() {
    return streamId;
  }

  EntrySender getSender() {
    return sender;
  }

  /** Closes the stream if its read replica has stopped sending requests, and returns whether it has. */
  boolean closeIfExpired() {
    boolean isExpired = context.getNanoTime() - lastRequestNanos > context.config().timeouts().getStreamExpiryNanos();
    if (isExpired) {
      sender.close();
    }
    return isExpired;
  }

  void onRequest(ConsensusMessage.StreamRequest request) {
    lastRequestNanos = context.getNanoTime();
    sender.setPaused(request.paused());
    sender.getUnreceived().confirmUpTo(request.receivedIndex());
    skipTo(request.receivedIndex() + 1);
    // Shows that this replica is alive, and reveals the loss of the last messages.
    context.outbox().send(nodeId, new ConsensusMessage.StreamEntries(streamId, sender.getNextIndex() - 1));
  }

  /** A read replica takes every entry that it receives as committed. */
  @Override
  public long getLastSendableIndex() {
    return context.log().getCommittedPrefix().index();
  }

  @Override
  public int getNextRunBytes() {
    return EntrySender.MAX_MESSAGE_BYTES;
  }

  @Override
  public boolean offerEntries(List<Entry> entries) {
    context.outbox().send(nodeId, new ConsensusMessage.StreamEntries(streamId, entries.getFirst().getIndex() - 1),
        Entry.retainFrames(entries));
    return true;
  }

  @Override
  public void sendCheckpoint(long baseIndex, byte[] encoded) {
    context.outbox().send(nodeId, new ConsensusMessage.StreamSnapshot(encoded,
        context.activations().getActivations()));
    skipTo(baseIndex + 1);
  }

  private void skipTo(long index) {
    if (index > sender.getNextIndex()) {
      sender.restartAt(index);
    }
  }
}
