package io.tidemark.client.internal;

import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.ConsumerInfo;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Commits the checkpoints of one consumer instance: one at a time, and of those that wait only the highest. */
public final class CheckpointWriter {
  private final AsyncClient client;
  private final Response.LogLocation location;
  private final ConsumerInfo consumer;
  private long committedOffset;
  private long requestedOffset;
  private long requestedLeaderEpochId;
  private @Nullable CompletableFuture<Long> waiting;
  private boolean inFlight;
  private @Nullable TidemarkException revocation;

  /** {@code consumer} is the answer to {@link ConsumerCommand.OpenConsumer}. */
  public CheckpointWriter(AsyncClient client, Response.LogLocation location, ConsumerInfo consumer) {
    this.client = client;
    this.location = location;
    this.consumer = consumer;
    committedOffset = consumer.checkpointOffset();
    requestedOffset = committedOffset;
  }

  public synchronized long getCommittedOffset() {
    return committedOffset;
  }

  /** Returns the failure that showed that this instance is fenced, evicted or unregistered, if there was one. */
  public synchronized @Nullable TidemarkException getRevocation() {
    return revocation;
  }

  /**
   * Returns the future of a committed checkpoint at or above {@code offset}. Callable from any thread.
   *
   * @throws IllegalArgumentException if {@code offset} is below an earlier checkpoint
   */
  public CompletableFuture<Long> commitCheckpoint(long offset) {
    return commitCheckpoint(offset, 0);
  }

  /** Like {@link #commitCheckpoint(long)}, for records that were read with {@code leaderEpochId}. */
  public CompletableFuture<Long> commitCheckpoint(long offset, long leaderEpochId) {
    CompletableFuture<Long> result;
    synchronized (this) {
      if (offset < requestedOffset) {
        throw new IllegalArgumentException("offset=" + offset + " is below the checkpoint " + requestedOffset
            + " of consumer " + Names.quote(consumer.name()) + "; rewind the consumer to move it back");
      }
      requestedOffset = offset;
      requestedLeaderEpochId = leaderEpochId;
      if (waiting == null) {
        waiting = new CompletableFuture<>();
      }
      result = waiting.copy();
    }
    sendWaitingCheckpoint();
    return result;
  }

  private void sendWaitingCheckpoint() {
    CompletableFuture<Long> result;
    long offset;
    long leaderEpochId;
    synchronized (this) {
      if (inFlight || waiting == null) {
        return;
      }
      inFlight = true;
      result = waiting;
      waiting = null;
      offset = requestedOffset;
      leaderEpochId = requestedLeaderEpochId;
    }
    client.commitCommand(location,
        new ConsumerCommand.Checkpoint(consumer.name(), consumer.epoch(), offset, 0, leaderEpochId),
        client.getOptions().getRequestTimeout()).whenComplete((unused, error) -> {
          if (error == null) {
            recordOutcome(offset, null);
            result.complete(offset);
          } else {
            TidemarkException exception = TidemarkException.of(Failures.unwrapFailure(error));
            recordOutcome(offset, exception);
            result.completeExceptionally(exception);
          }
          sendWaitingCheckpoint();
        });
  }

  private synchronized void recordOutcome(long offset, @Nullable TidemarkException exception) {
    inFlight = false;
    if (exception == null) {
      committedOffset = offset;
    } else if (exception.getCode() == ErrorCode.CONSUMER_FENCED || exception.getCode() == ErrorCode.CONSUMER_EVICTED
        || exception.getCode() == ErrorCode.UNKNOWN_CONSUMER) {
      revocation = exception;
    }
  }
}
