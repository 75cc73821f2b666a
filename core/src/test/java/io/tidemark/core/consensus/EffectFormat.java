package io.tidemark.core.consensus;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.log.EntryHeader;
import io.tidemark.core.log.RaftSnapshot;
import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.protocol.model.LogPosition;
import java.util.List;

/** Formats messages for comparison with expected text. A position is written as INDEX@TERM. */
final class EffectFormat {
  private EffectFormat() {}

  static String formatPosition(LogPosition position) {
    return position.index() + "@" + position.term();
  }

  static String formatMessage(PeerMessage.Consensus envelope, List<ByteBuf> frames) {
    List<Long> indexes = frames.stream().map(frame -> EntryHeader.read(frame, 0).index()).toList();
    return "term=" + envelope.term() + (envelope.senderActive() ? " " : " recovering ") + formatBody(envelope.body())
        + (indexes.isEmpty() ? "" : " entries=" + indexes);
  }

  private static String formatBody(ConsensusMessage body) {
    return switch (body) {
      case ConsensusMessage.PreVoteRequest request ->
          "pre-vote? last=" + request.lastIndex() + "@" + request.lastTerm() + (request.transfer() ? " transfer" : "");
      case ConsensusMessage.PreVoteReply reply ->
          "pre-vote " + (reply.granted() ? "granted" : "refused") + (reply.lost() ? " lost" : "");
      case ConsensusMessage.VoteRequest request -> "vote? last=" + request.lastIndex() + "@" + request.lastTerm();
      case ConsensusMessage.Vote vote -> "vote" + (vote.lost() ? " lost" : "");
      case ConsensusMessage.AppendEntries append ->
          "append previous=" + formatPosition(append.previous()) + " commit=" + append.commit().index();
      case ConsensusMessage.RoutedEntries routed -> "routed sequence=" + routed.sequence();
      case ConsensusMessage.RelayReceipt receipt -> "receipt " + receipt.sequencesByRelay()
          + (receipt.lastMissingIndex() == 0 ? ""
              : " missing=" + (receipt.receivedIndex() + 1) + ".." + receipt.lastMissingIndex());
      case ConsensusMessage.ForwardEntries request -> "forward " + (request.message().append().previous().index() + 1)
          + ".." + request.lastIndex() + " to " + request.targetIds();
      case ConsensusMessage.Heartbeat heartbeat -> heartbeat.replyRequired()
          ? "heartbeat round=" + heartbeat.readRound() + " commit=" + heartbeat.commit().index()
          : "commit=" + heartbeat.commit().index();
      case ConsensusMessage.Progress progress -> "progress received=" + progress.receivedIndex() + " durable="
          + formatPosition(progress.durable()) + (progress.readRound() == 0 ? "" : " round=" + progress.readRound());
      case ConsensusMessage.AppendRejected rejection ->
          "rejected " + rejection.rejectedIndex() + " hint=" + rejection.hintIndex() + "@" + rejection.hintTerm();
      case ConsensusMessage.InstallSnapshot install ->
          "install " + formatPosition(RaftSnapshot.CODEC.decode(install.checkpoint()).tail().position());
      case ConsensusMessage.ReadIndexRequest request -> "read-index? id=" + request.requestId();
      case ConsensusMessage.ReadIndexReply reply -> "read-index=" + reply.readIndex() + " id=" + reply.requestId();
      default -> body.getClass().getSimpleName();
    };
  }
}
