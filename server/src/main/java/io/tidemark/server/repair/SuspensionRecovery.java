package io.tidemark.server.repair;

import io.netty.buffer.ByteBuf;
import io.tidemark.client.internal.ConcurrentCalls;
import io.tidemark.core.log.EntryHeader;
import io.tidemark.core.log.EntryType;
import io.tidemark.core.replica.Replica;
import io.tidemark.core.retention.KafkaReads;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.server.runtime.Deadlines;
import io.tidemark.server.runtime.Responder;
import io.tidemark.server.service.EntryListener;
import io.tidemark.server.service.ReplicaContext;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Takes over the peers' suspension of Kafka reads, which a state checkpoint of an older release lacks. Acts only in a
 * restored log before format 4, whose leader raises the format only after a majority has answered.
 */
public final class SuspensionRecovery implements EntryListener {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final long RETRY_DELAY_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long QUORUM_RETRY_DELAY_NANOS = Duration.ofMillis(200).toNanos();

  private final ReplicaContext context;
  private final Replica replica;
  private long nextQueryNanos;
  private boolean querying;
  private boolean queried;
  private boolean allAnswered;
  /** A leader's command that is applied during the queries may have ended the suspension that they return. */
  private boolean answersOutdated;

  public SuspensionRecovery(ReplicaContext context) {
    this.context = context;
    replica = context.replica();
    nextQueryNanos = context.eventLoop().getNanoTime();
    replica.setRaiseCondition(() -> queried || !mayLackSuspension());
  }

  @Override
  public boolean handleRequest(LogRequest request, ByteBuf payload, Responder responder) {
    return false;
  }

  @Override
  public OptionalLong getDeadlineNanos() {
    return mayLackSuspension() && !querying && !allAnswered && replica.getRaft().getLeaderId() != 0
        ? OptionalLong.of(nextQueryNanos)
        : OptionalLong.empty();
  }

  @Override
  public void onDeadline() {
    if (Deadlines.isDue(getDeadlineNanos(), context.eventLoop().getNanoTime())) {
      querying = true;
      answersOutdated = false;
      var request = new LogRequest.Inspect(context.descriptor().logId(), new Query.FindStart(""));
      List<NodeInfo> peers = context.listPeers();
      ConcurrentCalls.callEach(peers, peer -> context.client().callNode(peer, request, TIMEOUT))
          .thenAcceptAsync(answers -> applyAnswers(peers, answers), context.guardedExecutor());
    }
  }

  @Override
  public void onEntryApplied(EntryHeader header) {
    answersOutdated |= header.type() == EntryType.LEADER_COMMAND;
  }

  @Override
  public void close() {}

  private void applyAnswers(List<NodeInfo> peers, List<Response> answers) {
    querying = false;
    if (answersOutdated) {
      return;
    }
    if (mayLackSuspension()) {
      KafkaReads.of(replica.getRetention()).replaceSuspension(answers.stream()
          .flatMap(answer -> answer instanceof ConsumerResponse.StartPoint start ? start.kafkaReadSuspension().stream()
              : Stream.empty())
          .findFirst());
    }
    List<Integer> answeredIds = IntStream.range(0, peers.size())
        .filter(index -> answers.get(index) instanceof ConsumerResponse.StartPoint)
        .mapToObj(index -> peers.get(index).nodeId()).toList();
    queried |= replica.getRaft().getMembership()
        .isQuorum(nodeId -> nodeId == context.config().nodeId() || answeredIds.contains(nodeId));
    allAnswered = queried && answeredIds.size() == peers.size();
    nextQueryNanos = context.eventLoop().getNanoTime() + (queried ? RETRY_DELAY_NANOS : QUORUM_RETRY_DELAY_NANOS);
  }

  private boolean mayLackSuspension() {
    return replica.getRetention().getFormatVersion() < FormatVersion.V4
        && replica.getHistory().findRestoredEndOffset().isPresent()
        && KafkaReads.of(replica.getRetention()).findSuspension("").isEmpty();
  }
}
