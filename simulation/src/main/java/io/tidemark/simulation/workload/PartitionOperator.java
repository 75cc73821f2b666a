package io.tidemark.simulation.workload;

import io.tidemark.client.internal.AsyncClient;
import io.tidemark.client.internal.Failures;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.Response;
import io.tidemark.simulation.invariant.InvariantViolation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Creates, fills and cuts a partitioned log, and registers consumers on its partition 0 only, as an interrupted command
 * does. No partition may then cut a record that was appended after the registration was acknowledged.
 */
final class PartitionOperator extends Actor {
  private static final String LOG_NAME = "partitioned";
  private static final int PARTITION_COUNT = 3;
  private static final long MAX_PAUSE_NANOS = 30_000_000;
  private static final Map<String, String> SETTINGS =
      Map.of("max-bytes", "1MiB", "segment-bytes", "4KiB", "retain-bytes", "4KiB", "snapshot-policy", "position");

  /** By log id, the committed end when the registration was acknowledged. Empty while no consumer is known to exist. */
  private final Map<Long, Long> maxFloorsByLogId = new TreeMap<>();
  private List<Response.LogLocation> partitions = List.of();
  /** Each consumer has a new name, because an unregistration with an unknown outcome can take effect at any time. */
  private int consumerCount;

  PartitionOperator(WorkloadContext context) {
    super(context);
  }

  @Override
  void start() {
    if (partitions.isEmpty()) {
      createLog();
      return;
    }
    maxFloorsByLogId.forEach(this::checkFloor);
    Response.LogLocation partition = random.drawElement(partitions);
    CompletableFuture<?> step = switch (random.nextInt(8)) {
      case 0 -> maxFloorsByLogId.isEmpty() ? registerConsumer() : unregisterConsumer();
      case 1, 2 -> client.commitCommand(partition, new PolicyCommand.Trim(Long.MAX_VALUE));
      default -> client.openSession(partition, "")
          .thenCompose(session -> session.append(LogRequest.NO_NUMBER, new byte[random.nextInt(1, 4096)])
              .whenComplete((_, _) -> session.getAsyncSession().close()));
    };
    continueAfter(step, _ -> scheduleStep(MAX_PAUSE_NANOS, this::start));
  }

  /** An earlier attempt may have created the log, so the lookup decides. */
  private void createLog() {
    AsyncClient asyncClient = client.getAsyncClient();
    Duration timeout = asyncClient.getOptions().getRequestTimeout();
    continueAfter(asyncClient.createLog(LOG_NAME, SETTINGS, Optional.empty(), PARTITION_COUNT, timeout)
        .handle((_, _) -> LOG_NAME).thenCompose(name -> asyncClient.resolvePartitions(name, timeout)), resolved -> {
          partitions = resolved;
          start();
        });
  }

  private CompletableFuture<?> registerConsumer() {
    var registration =
        new ConsumerCommand.RegisterConsumer("consumer-" + consumerCount, LogRequest.FROM_FLOOR, false, "", "");
    return client.commitCommand(partitions.getFirst(), registration)
        .exceptionallyCompose(error -> Failures.unwrapFailure(error).code() == ErrorCode.CONSUMER_EXISTS
            ? CompletableFuture.completedFuture(Response.DONE)
            : CompletableFuture.failedFuture(error))
        .thenRun(() -> partitions.forEach(partition -> maxFloorsByLogId.put(partition.logId(),
            context.cluster().getCommittedLog(partition.logId()).getCommitOffset())));
  }

  private CompletableFuture<?> unregisterConsumer() {
    maxFloorsByLogId.clear();
    return client.commitCommand(partitions.getFirst(),
        new ConsumerCommand.UnregisterConsumer("consumer-" + consumerCount++));
  }

  private void checkFloor(long logId, long maxFloorOffset) {
    long floorOffset = context.cluster().getCommittedLog(logId).getRetention().floorOffset();
    if (floorOffset > maxFloorOffset) {
      throw new InvariantViolation("PartitionsKeepUnreadRecords", "the partition with id " + logId + " has floor "
          + floorOffset + ", but ended at " + maxFloorOffset + " when consumer-" + consumerCount + " was registered",
          null);
    }
  }
}
