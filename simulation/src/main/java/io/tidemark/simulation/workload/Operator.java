package io.tidemark.simulation.workload;

import io.tidemark.core.retention.DecisionLog;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.SessionCommand;
import io.tidemark.protocol.message.SnapshotCommand;
import io.tidemark.protocol.model.ConsumerInfo;
import io.tidemark.protocol.model.KafkaCommit;
import io.tidemark.protocol.model.KafkaSuspension;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Publishes snapshots, trims, rewinds, evicts, changes settings, moves leadership and asks for explanations. */
final class Operator extends Actor {
  private final List<Supplier<CompletableFuture<?>>> actions = new ArrayList<>();

  Operator(WorkloadContext context) {
    super(context);
    addAction(4, () -> client.uploadSnapshot(context.log(), drawRecentOffset(), drawKind(),
        drawBytes(context.parameters().maxSnapshotBytes())));
    addAction(2, () -> commitCommand(
        new SnapshotCommand.PublishExternalSnapshot(drawRecentOffset(), drawKind(), "s3://bucket/snapshot", 1, "")));
    addAction(4,
        () -> commitCommand(new PolicyCommand.Trim(random.nextBoolean() ? Long.MAX_VALUE : context.drawOffset())));
    addAction(1, () -> commitCommand(new ConsumerCommand.RewindConsumer(drawConsumerName(), context.drawOffset())));
    addAction(1, () -> commitCommand(new ConsumerCommand.EvictConsumer(drawConsumerName(), "simulation")));
    addAction(1, () -> commitCommand(new ConsumerCommand.UnregisterConsumer(drawConsumerName())));
    addAction(1, () -> commitCommand(
        new SessionCommand.DeleteSession(random.drawElement(List.of("orders", "payments")), "simulation", 0)));
    addAction(1, this::changeSettings);
    addAction(2, this::commitOrResumeKafkaReader);
    addAction(2, () -> client.getAsyncClient().callLeader(context.log(),
        new ReplicaRequest.TransferLeadership(context.log().logId(),
            random.nextInt(context.cluster().getNodes().size() + 1)),
        Duration.ofSeconds(1)));
    addAction(2, () -> client.queryLog(context.log(), drawQuery()));
  }

  @Override
  void start() {
    if (!actions.isEmpty()) {
      client.handleOutcome(random.drawElement(actions).get(), _ -> {}, _ -> {});
      scheduleStep(2 * context.parameters().operatorIntervalNanos(), this::start);
    }
  }

  /** Each run leaves out some actions, so that the others reach states which those would undo. */
  private void addAction(int weight, Supplier<CompletableFuture<?>> action) {
    if (random.drawChance(0.7)) {
      actions.addAll(Collections.nCopies(weight, action));
    }
  }

  private CompletableFuture<?> changeSettings() {
    if (random.drawChance(0.25)) {
      // Each change is a decision, so this fills a page.
      for (int count = 0; count < DecisionLog.DECISIONS_PER_PAGE; count++) {
        commitCommand(new PolicyCommand.UpdateSettings(Map.of("snapshots-per-kind", Integer.toString(1 + count % 3))));
      }
    }
    return commitCommand(new PolicyCommand.UpdateSettings(random.drawElement(List.of(
        Map.of("segment-bytes", random.nextInt(4, 33) + "KiB"), Map.of("snapshot-policy", "position"),
        Map.of("snapshot-policy", "required"), Map.of("snapshot-kinds", random.nextBoolean() ? drawKind() : "")))));
  }

  private CompletableFuture<?> commitOrResumeKafkaReader() {
    String name = drawConsumerName();
    return client.queryLog(context.log(), new Query.FindStart(name)).thenCompose(response -> {
      if (!(response instanceof ConsumerResponse.StartPoint start) || start.consumer().isEmpty()) {
        return CompletableFuture.completedFuture(response);
      }
      ConsumerInfo consumer = start.consumer().get();
      long suspensionId = consumer.kafkaSuspension().map(KafkaSuspension::id).orElse(0L);
      return commitCommand(suspensionId != 0 && random.nextBoolean()
          ? new ConsumerCommand.ResumeConsumer(name, suspensionId)
          : new ConsumerCommand.Checkpoint(name, consumer.epoch(), consumer.checkpointOffset(), 0, 0,
              Optional.of(new KafkaCommit(KafkaCommit.Sender.READER, Long.toString(suspensionId)))));
    });
  }

  private Query drawQuery() {
    long timeMillis = client.getAsyncClient().getEventLoop().getTimeMillis() - random.nextInt(3000);
    return random.drawElement(List.of(new Query.ExplainRetention(), new Query.ListConsumers(),
        timeMillis % 2 == 0 ? new Query.FindOffset(timeMillis) : new Query.FindTimestamp(timeMillis),
        new Query.FindDecision(context.drawOffset()), new Query.ListDecisions(1),
        new Query.PreviewEviction(drawConsumerName())));
  }

  private long drawRecentOffset() {
    return random.nextBoolean() ? context.getCommittedLog().getCommitOffset() : context.drawOffset();
  }

  private String drawKind() {
    return random.drawElement(WorkloadContext.SNAPSHOT_KINDS);
  }

  private String drawConsumerName() {
    return WorkloadContext.formatConsumerName(random.nextInt(Math.max(1, context.parameters().consumerCount())));
  }
}
