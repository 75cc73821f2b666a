package io.tidemark.client;

import io.tidemark.client.internal.Failures;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.ConsumerInfo;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A read from a consumer's checkpoint by a reader that does not open the consumer, and checkpoints separately. */
public final class ConsumerRead {
  private static final long RETRY_WAIT_MILLIS = 1_000;

  private final Function<Command, CompletableFuture<Response>> commitCommand;
  private final Consumer<CompletableFuture<?>> awaitResult;
  private final ConsumerInfo consumer;
  private final Optional<Long> keptEndOffset;
  private final long epoch;
  private boolean needsRecording;
  private boolean hasPendingCommand;
  private boolean hasFailed;
  private long deliveredEndOffset;

  /** {@code start} has a consumer. */
  ConsumerRead(Function<Command, CompletableFuture<Response>> commitCommand,
      Consumer<CompletableFuture<?>> awaitResult, Response.StartPoint start) {
    this.awaitResult = awaitResult;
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
   * them for those of a replaced reader. If that fails, the read goes on and the next command covers these records.
   * Until one succeeds again, a call waits at most 1 s, and not at all while an earlier command is unanswered.
   */
  public void recordDelivery(long endOffset) {
    awaitResult.accept(startRecording(endOffset));
  }

  private synchronized CompletableFuture<Boolean> startRecording(long endOffset) {
    deliveredEndOffset = endOffset;
    if (!needsRecording || hasPendingCommand) {
      return CompletableFuture.completedFuture(false);
    }
    boolean limitsWait = hasFailed;
    CompletableFuture<Boolean> isRecorded = sendCommand();
    return limitsWait ? isRecorded.completeOnTimeout(false, RETRY_WAIT_MILLIS, TimeUnit.MILLISECONDS) : isRecorded;
  }

  private CompletableFuture<Boolean> sendCommand() {
    long endOffset = deliveredEndOffset;
    hasPendingCommand = true;
    // A timeout completes only the copy, because a stage that is complete does not run its function.
    return commitCommand.apply(new Command.RecordRead(consumer.name(), epoch, endOffset))
        .handle((response, error) -> completeCommand(endOffset, error)).copy();
  }

  private synchronized boolean completeCommand(long endOffset, @Nullable Throwable error) {
    hasPendingCommand = false;
    hasFailed = error != null;
    // This code says that the read was replaced or has caught up. Any other failure may pass.
    needsRecording = error == null || Failures.unwrapFailure(error).code() != ErrorCode.INVALID_ARGUMENT;
    if (needsRecording && deliveredEndOffset > endOffset) {
      sendCommand();
    }
    return error == null;
  }
}
