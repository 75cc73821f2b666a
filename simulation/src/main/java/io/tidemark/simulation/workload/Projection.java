package io.tidemark.simulation.workload;

import io.tidemark.client.TidemarkException;
import io.tidemark.client.internal.CheckpointWriter;
import io.tidemark.client.internal.SubscriptionSpec;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.ConsumerInfo;
import io.tidemark.protocol.model.MissingRange;
import io.tidemark.protocol.model.SnapshotInfo;
import io.tidemark.simulation.invariant.InvariantViolation;
import io.tidemark.simulation.invariant.RarePath;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A registered consumer: reads, checkpoints and publishes snapshots, and restores from one after an eviction. Some
 * stall for long periods, and so hold the floor.
 */
final class Projection extends Actor {
  private final String name;
  private final boolean evictable;
  private final String snapshotKind;
  private final double stallProbability;

  Projection(WorkloadContext context, int consumerIndex) {
    super(context);
    name = WorkloadContext.formatConsumerName(consumerIndex);
    evictable = random.drawChance(0.7);
    snapshotKind = random.drawChance(0.7) ? "" : random.drawElement(WorkloadContext.SNAPSHOT_KINDS);
    stallProbability = random.drawElement(List.of(0.0, 0.1, 0.7));
  }

  @Override
  void start() {
    continueAfter(commitCommand(new ConsumerCommand.OpenConsumer(name)), this::follow, failure -> {
      if (failure.getCode() == ErrorCode.UNKNOWN_CONSUMER) {
        // Often the floor, which the next cut is about to pass.
        long offset = random.drawElement(List.of(0L, context.getCommittedLog().getRetention().floorOffset()));
        continueAfter(register(offset), this::follow, this::restore);
      } else {
        restore(failure);
      }
    });
  }

  private CompletableFuture<Response> register(long offset) {
    return commitCommand(new ConsumerCommand.RegisterConsumer(name, offset, evictable, snapshotKind, ""));
  }

  private void restore(TidemarkException failure) {
    MissingRange range = failure.getFailure().missingRange().orElse(null);
    if (range == null) {
      scheduleStep(this::start);
      return;
    }
    continueAfter(register(range.snapshot().map(SnapshotInfo::offset).orElse(range.floorOffset())), registered -> {
      Optional<SnapshotInfo> stored = range.snapshot().filter(snapshot -> snapshot.form() == SnapshotInfo.Form.STORED);
      stored.ifPresentOrElse(snapshot -> continueAfter(client.downloadSnapshot(context.log(), snapshot), _ -> {
        context.cluster().getCoverage().recordEvent(RarePath.SNAPSHOT_RESTORED);
        follow(registered);
      }, downloadFailure -> checkDownloadFailure(snapshot, downloadFailure)), () -> follow(registered));
    });
  }

  private void checkDownloadFailure(SnapshotInfo snapshot, TidemarkException failure) {
    boolean permanent = failure.getCode() == ErrorCode.UNKNOWN_SNAPSHOT || failure.getCode() == ErrorCode.CORRUPT_DATA;
    if (permanent && context.getCommittedLog().getRetention().snapshots().contains(snapshot)) {
      throw new InvariantViolation("SnapshotIsFetchable", snapshot + " is retained, but its download failed", failure);
    }
    scheduleStep(this::start);
  }

  private void follow(Response opened) {
    ConsumerInfo consumer = ((ConsumerResponse.ConsumerResult) opened).consumer();
    CheckedSubscription subscription = new CheckedSubscription(this,
        new SubscriptionSpec(consumer.checkpointOffset(), true, false, 0, name, Duration.ofSeconds(2)));
    // Kafka's automatic commits repeat an offset, which the native client avoids.
    client.commitCommand(context.log(),
        new ConsumerCommand.Checkpoint(name, consumer.epoch(), consumer.checkpointOffset()));
    scheduleCheckpoint(subscription, new CheckpointWriter(client.getAsyncClient(), context.log(), consumer));
  }

  private void scheduleCheckpoint(CheckedSubscription subscription, CheckpointWriter writer) {
    long maxPauseNanos = context.parameters().maxPauseNanos() * (random.drawChance(stallProbability) ? 40 : 2);
    scheduleStep(maxPauseNanos, () -> {
      if (subscription.hasFailed() || writer.getRevocation() != null) {
        subscription.close();
        start();
        return;
      }
      writer.commitCheckpoint(subscription.getNextOffset());
      if (!snapshotKind.isEmpty() && random.drawChance(0.3)) {
        client.uploadSnapshot(context.log(), subscription.getNextOffset(), snapshotKind,
            drawBytes(context.parameters().maxSnapshotBytes()));
      }
      scheduleCheckpoint(subscription, writer);
    });
  }
}
