package io.tidemark.faulttests.run;

import io.tidemark.client.ConsumerRegistration;
import io.tidemark.client.LogReader;
import io.tidemark.client.ReadOptions;
import io.tidemark.client.TidemarkException;
import io.tidemark.faulttests.history.Event;
import io.tidemark.protocol.ErrorCode;
import java.util.function.BooleanSupplier;
/**
 * Reads from a consumer's checkpoint without opening the consumer, and checkpoints with the read's position token. Half
 * of the checkpoints follow a rewind, which the history records as a new instance, so they must be refused.
 */
final class RewoundConsumer extends TemporaryConsumer {
  private static final int READ_COUNT = 20;
  private static final int MAX_PAUSE_MILLIS = 500;

  @Override
  void runConsumer(RecordingClient client, BooleanSupplier isRunning) throws InterruptedException {
    String name = client.createId();
    registerConsumer(client, ConsumerRegistration.fromEnd(name).withEvictable(true));
    long epoch = 0;
    for (int readIndex = 0; readIndex < READ_COUNT && isRunning.getAsBoolean(); readIndex++) {
      Thread.sleep(client.random.nextInt(MAX_PAUSE_MILLIS));
      String readerId = client.createId();
      try (LogReader reader = client.openReader(readerId, ReadOptions.fromCheckpoint(name), -1, 0, false)) {
        long startOffset = reader.getNextOffset();
        long readEpoch = epoch;
        while (!reader.isAtEnd() && isRunning.getAsBoolean()) {
          client.pollRecords(readerId, reader::poll);
        }
        if (client.random.nextBoolean()) {
          epoch = client.recordResult(() -> client.admin.rewindConsumer(client.logName, name, startOffset),
              (time, info) -> new Event.ConsumerOpen(time, name, info.epoch(), info.checkpointOffset())).epoch();
        }
        if (reader.getNextOffset() > startOffset) {
          commitCheckpoint(client, name, reader, readEpoch);
        }
      }
    }
  }

  private static void commitCheckpoint(RecordingClient client, String name, LogReader reader, long epoch) {
    long offset = reader.getNextOffset();
    try {
      client.recordChange(
          () -> client.client.getAdmin(reader.getPositionToken()).checkpointConsumer(client.logName, name, offset),
          (time, outcome) -> new Event.Checkpoint(time, name, epoch, offset, outcome));
    } catch (TidemarkException e) {
      if (e.getCode() != ErrorCode.CONSUMER_FENCED) {
        throw e;
      }
    }
  }
}
