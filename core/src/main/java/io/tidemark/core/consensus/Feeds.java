package io.tidemark.core.consensus;

import io.tidemark.core.log.Entry;
import io.tidemark.core.log.StateCheckpoint;
import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.model.Membership;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The streams of committed entries that a replica sends to read replicas, or receives as one. */
final class Feeds {
  private final ConsensusContext context;
  private final FeedReceiver receiver;
  private final Map<Integer, FeedSender> senders = new TreeMap<>();

  Feeds(ConsensusContext context, Applier applier) {
    this.context = context;
    receiver = new FeedReceiver(context, applier);
  }

  void onAnnouncement(int leaderId, ConsensusMessage.Announcement announcement) {
    receiver.onAnnouncement(leaderId, announcement);
  }

  /** {@code isLeader} keeps a leader that is becoming a read replica from taking entries. */
  void onMessage(int senderId, ConsensusMessage.Feed message, List<Entry> entries, boolean isLeader) {
    switch (message) {
      case ConsensusMessage.FeedRequest request -> onRequest(senderId, request);
      case ConsensusMessage.FeedEntries feed when isReceiving(isLeader) -> receiver.onEntries(senderId, feed, entries);
      case ConsensusMessage.FeedCheckpoint feed when isReceiving(isLeader) -> {
        context.guard().mergeActivations(feed.activations());
        receiver.onCheckpoint(senderId, StateCheckpoint.CODEC.decode(feed.checkpoint()));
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
      senders.values().removeIf(FeedSender::isExpired);
      senders.values().forEach(FeedSender::sendEntries);
    }
  }

  void close() {
    senders.values().forEach(FeedSender::close);
  }

  private boolean isReceiving(boolean isLeader) {
    return !isLeader && context.isReadReplica() && !context.guard().mayBeOfOtherHistory();
  }

  private void onRequest(int nodeId, ConsensusMessage.FeedRequest request) {
    if (context.log().getMembership().getRole(nodeId) != Membership.Role.READ_REPLICA) {
      return;
    }
    FeedSender sender = senders.get(nodeId);
    if (sender == null || sender.getStreamId() != request.streamId()) {
      if (sender != null) {
        sender.close();
      }
      sender = new FeedSender(context, nodeId, request);
      senders.put(nodeId, sender);
    }
    sender.onRequest(request);
  }
}
