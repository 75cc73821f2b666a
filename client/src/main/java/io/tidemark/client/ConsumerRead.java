package io.tidemark.client;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.ConsumerInfo;
import java.util.Optional;
import java.util.function.Consumer;

/** A read from a consumer's checkpoint by a reader that does not open the consumer, and checkpoints separately. */
public final class ConsumerRead {
  private final Consumer<Command> commitCommand;
  private final ConsumerInfo consumer;
  private final Optional<Long> keptEndOffset;
  private final long epoch;
  private boolean needsRecording;

  /** {@code start} has a consumer. */
  ConsumerRead(Consumer<Command> commitCommand, Response.StartPoint start) {
    this.commitCommand = commitCommand;
    consumer = start.consumer().orElseThrow();
    keptEndOffset = start.keptEndOffset();
    // A leader of 0.1.0 sends no read epoch, and checks none.
    epoch = start.readEpoch() == 0 ? consumer.epoch() : start.readEpoch();
    needsRecording = start.needsRecordedRead();
  }

  /** Returns the consumer's checkpoint when this read began. */
  public long getCheckpointOffset() {
    return consumer.checkpointOffset();
  }

  /** Returns the end of the records that a possible restore has kept, if only that restore fences earlier readers. */
  public Optional<Long> findKeptEndOffset() {
    return keptEndOffset;
  }

  /** Returns the epoch to give with the checkpoints of this read. */
  public long getEpoch() {
    return epoch;
  }

  /**
   * Allows checkpoints without an epoch up to {@code endOffset}. It commits a command only while the log could take
   * them for those of a replaced reader. If that fails, the read goes on and the next call covers these records.
   */
  public void recordDelivery(long endOffset) {
    try {
      if (needsRecording) {
        commitCommand.accept(new Command.RecordRead(consumer.name(), epoch, endOffset));
      }
    } catch (TidemarkException e) {
      // This code says that the read was replaced or has caught up. Any other failure may pass.
      needsRecording = e.getCode() != ErrorCode.INVALID_ARGUMENT;
    }
  }
}
