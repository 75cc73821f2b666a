package io.tidemark.core.consensus;

import io.tidemark.core.log.Entry;
import io.tidemark.core.log.ReadTarget;
import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.protocol.model.LogPosition;
import java.util.List;

/**
 * Sends entries from a follower's own log to other followers, as messages of the leader that asks for it. A request
 * that cannot be served is dropped, and the leader then uses another route.
 */
final class EntryForwarder {
  private final ConsensusContext context;
  private final ReplicaLog log;
  private final int leaderId;

  EntryForwarder(ConsensusContext context, int leaderId) {
    this.context = context;
    this.leaderId = leaderId;
    log = context.log();
  }

  /**
   * Only the entries up to {@code matched} are known to be the leader's, and only once they include one of its term:
   * until then, they may be the committed entries of a history that a restore has discarded.
   */
  void onRequest(PeerMessage.Consensus envelope, ConsensusMessage.ForwardEntries request, LogPosition matched) {
    if (request.lastIndex() <= matched.index() && matched.term() == envelope.term()) {
      forwardFrom(request.message().append().previous().index() + 1, envelope, request);
    }
  }

  private void forwardFrom(long index, PeerMessage.Consensus envelope, ConsensusMessage.ForwardEntries request) {
    if (index > request.lastIndex() || log.isDeleted(index)) {
      return;
    }
    boolean isCached = log.isCached(index);
    log.readEntries(new ReadTarget(ReadTarget.Key.INDEX, index), request.lastIndex(), EntrySender.MAX_MESSAGE_BYTES,
        entries -> {
          if (!isCached) {
            // The leader paces these reads, and takes a delay for a slow route. Other reads make room for them.
            context.host().paceCatchUp(Entry.sumSizes(entries), 0, () -> {});
          }
          // The leader of a later term may have replaced the entries during the read.
          if (!entries.isEmpty() && log.getTerm() == envelope.term() && !context.guard().isRevoked()) {
            sendEntries(entries, envelope, request);
            forwardFrom(entries.getLast().getIndex() + 1, envelope, request);
          }
        });
  }

  private void sendEntries(List<Entry> entries, PeerMessage.Consensus envelope,
      ConsensusMessage.ForwardEntries request) {
    ConsensusMessage.RoutedEntries requested = request.message();
    var append = new ConsensusMessage.AppendEntries(entries.getFirst().header().getTailBefore().position(),
        requested.append().commit());
    // A read can end early, and only the last part confirms the request.
    long sequence = entries.getLast().getIndex() == request.lastIndex() ? requested.sequence() : 0;
    var message = envelope.withBody(new ConsensusMessage.RoutedEntries(append, requested.relayId(), sequence));
    for (int targetId : request.targetIds()) {
      context.host().sendMessage(targetId, new PeerMessage.Relayed(leaderId, message), Entry.retainFrames(entries));
    }
  }
}
