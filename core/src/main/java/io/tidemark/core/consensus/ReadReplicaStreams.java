package io.tidemark.core.consensus;

import io.tidemark.core.log.Entry;
import io.tidemark.core.log.RaftSnapshot;
import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.model.Membership;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The streams of committed entries that a replica sends to read replicas, or receives as one. */
final class ReadReplicaStreams {
  private final ConsensusContext context;
  private final EntryReceiver receiver;
  private final Map<Integer, EntrySender> senders = new TreeMap<>();

  ReadReplicaStreams(ConsensusContext context, Applier applier) {
    this.context = context;
    receiver = new EntryReceiver(context, applier);
  }

  void onAnnouncement(int leaderId, ConsensusMessage.Announcement announcement) {
    receiver.onAnnouncement(leaderId, announcement);
  }

  /** {@code isLeader} keeps a leader that is becoming a read replica from taking entries. */
  void onMessage(int senderId, ConsensusMessage.EntryStream message, List<Entry> entries, boolean isLeader) {
    switch (message) {
      case ConsensusMessage.StreamRequest request -> onRequest(senderId, request);
      case ConsensusMessage.StreamEntries feed when isReceiving(isLeader) ->
          receiver.onEntries(senderId, feed, entries);
      case ConsensusMessage.StreamSnapshot feed when isReceiving(isLeader) -> {
        context.guard().mergeActivations(feed.activations());
        receiver.onCheckpoint(senderId, RaftSnapshot.CODEC.decode(feed.checkpoint()));
      }
      default -> {
        // This replica has stopped being a read replica.
      }
    }
  }

  void sendMessages(boolean isLeader) {
    if (isReceiving(isLeader)) {
      receiver.sendRequest();
    }
    if (!senders.isEmpty()) {
      senders.values().removeIf(EntrySender::isExpired);
      senders.values().forEach(EntrySender::sendEntries);
    }
  }

  void close() {
    senders.values().forEach(EntrySender::close);
  }

  private boolean isReceiving(boolean isLeader) {
    return !isLeader && context.isReadReplica() && !context.guard().mayBeOfOtherHistory();
  }

  private void onRequest(int nodeId, ConsensusMessage.StreamRequest request) {
    if (context.log().getMembership().getRole(nodeId) != Membership.Role.READ_REPLICA) {
      return;
    }
    EntrySender sender = senders.get(nodeId);
    if (sender == null || sender.getStreamId() != request.streamId()) {
      if (sender != null) {
        sender.close();
      }
      sender = new EntrySender(context, nodeId, request);
      senders.put(nodeId, sender);
    }
    sender.onRequest(request);
  }
}
