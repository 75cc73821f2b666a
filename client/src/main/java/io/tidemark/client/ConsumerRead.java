package io.tidemark.client;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.Response;

/** A read from a consumer's checkpoint by a reader that does not open the consumer, and checkpoints separately. */
public final class ConsumerRead {
  private final BlockingClient client;
  private final Response.LogLocation location;
  private final String consumerName;
  private final long epoch;
  private boolean needsRecording;

  ConsumerRead(BlockingClient client, Response.LogLocation location, String consumerName, long epoch,
      boolean needsRecording) {
    this.client = client;
    this.location = location;
    this.consumerName = consumerName;
    this.epoch = epoch;
    this.needsRecording = needsRecording;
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
        client.commitCommand(location, new Command.RecordRead(consumerName, epoch, endOffset), Response.Done.class);
      }
    } catch (TidemarkException e) {
      // This code says that the read was replaced or has caught up. Any other failure may pass.
      needsRecording = e.getCode() != ErrorCode.INVALID_ARGUMENT;
    }
  }
}
