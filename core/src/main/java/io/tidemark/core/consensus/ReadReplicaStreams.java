package io.tidemark.core.consensus;

import io.tidemark.core.log.Entry;
import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.model.Membership;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The streams of committed entries that a replica sends to read replicas, or receives as one. */
final class ReadReplicaStreams {
  private final ConsensusContext context;
  private final EntryReceiver receiver;
  private final Map<Integer, ReadReplicaStream> streams = new TreeMap<>();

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
        context.transfers().takeCheckpoint(senderId, feed.checkpoint())
            .ifPresent(checkpoint -> receiver.onCheckpoint(senderId, checkpoint));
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
    if (!streams.isEmpty()) {
      streams.values().removeIf(ReadReplicaStream::closeIfExpired);
      streams.values().forEach(stream -> stream.getSender().sendEntries());
    }
  }

  void close() {
    streams.values().forEach(stream -> stream.getSender().close());
  }

  private boolean isReceiving(boolean isLeader) {
    return !isLeader && context.isReadReplica() && !context.guard().mayBeOfOtherHistory();
  }

  private void onRequest(int nodeId, ConsensusMessage.StreamRequest request) {
    if (context.log().getMembership().getRole(nodeId) != Membership.Role.READ_REPLICA) {
      return;
    }
    ReadReplicaStream stream = streams.get(nodeId);
    if (stream == null || stream.getStreamId() != request.streamId()) {
      if (stream != null) {
        stream.getSender().close();
      }
      stream = new ReadReplicaStream(context, nodeId, request);
      streams.put(nodeId, stream);
    }
    stream.onRequest(request);
  }
}
