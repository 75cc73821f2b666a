package io.tidemark.faulttests.run;

import io.tidemark.client.LogConsumer;
import io.tidemark.client.TidemarkException;
import io.tidemark.faulttests.history.Event;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one instance of a protected consumer per step, and leaves the previous instance open to test the fence. It
 * checkpoints only what it has recorded, so the history has every record of the log.
 */
final class CheckpointingConsumer implements Worker {
  private static final int MAX_INSTANCE_MILLIS = 5_000;

  private final String consumerName;
  private final int maxCheckpointGapMillis;
  private @Nullable LogConsumer previousInstance;

  CheckpointingConsumer(String consumerName, int maxCheckpointGapMillis) {
    this.consumerName = consumerName;
    this.maxCheckpointGapMillis = maxCheckpointGapMillis;
  }

  @Override
  public void runStep(RecordingClient client, BooleanSupplier isRunning) {
    LogConsumer instance = client.recordResult(() -> client.client.openConsumer(client.logName, consumerName),
        (time, opened) -> new Event.ConsumerOpen(time, consumerName, opened.getInfo().epoch(),
            opened.getInfo().checkpointOffset()));
    String readerId = client.createId();
    // The end offset grows as records arrive, so it must be read before the recorded time.
    long endOffset = instance.getEndOffset();
    client.history.writeEvent(new Event.ReaderOpen(client.history.measureInstant(), readerId, 0, true,
        instance.getInfo().checkpointOffset(), instance.getNextOffset(), endOffset));
    try (LogConsumer replacedInstance = previousInstance) {
      previousInstance = instance;
      if (replacedInstance != null) {
        commitCheckpoint(client, replacedInstance);
      }
    } catch (TidemarkException e) {
      client.recordFailure(e);
    }
    long endMicros = client.history.getTimeMicros() + 1_000L * client.random.nextInt(MAX_INSTANCE_MILLIS);
    while (isRunning.getAsBoolean() && client.history.getTimeMicros() < endMicros) {
      long checkpointMicros = client.history.getTimeMicros() + 1_000L * client.random.nextInt(maxCheckpointGapMillis);
      do {
        client.pollRecords(readerId, instance::poll);
      } while (isRunning.getAsBoolean() && client.history.getTimeMicros() < checkpointMicros);
      commitCheckpoint(client, instance);
    }
    client.pollRecords(readerId, instance::poll);
  }

  private void commitCheckpoint(RecordingClient client, LogConsumer instance) {
    long offset = instance.getNextOffset();
    if (offset > instance.getCheckpointOffset()) {
      client.recordChange(() -> instance.checkpoint(offset),
          (time, outcome) -> new Event.Checkpoint(time, consumerName, instance.getInfo().epoch(), offset, outcome));
    }
  }
}
