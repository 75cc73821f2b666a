package io.tidemark.client;

import io.tidemark.client.internal.Failures;
import io.tidemark.client.internal.SubscriptionSpec;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Response;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The highest position that one instance has reached in a log. A subscription detects a restore only below its own
 * position. An instance with shards opens many, at any offset, so it verifies this position too. One thread uses it.
 */
final class ReadHistory {
  /** The records below {@code offset} were read with {@code leaderEpochId}. */
  record Position(long offset, long leaderEpochId) {}

  private final BlockingClient client;
  private final Response.LogLocation location;
  private final SubscriptionSpec source;
  private final Runnable onVerified;
  private @Nullable Position position;
  private @Nullable CompletableFuture<Response> verification;
  /** That of the current subscription's last records. A restore gives the later ones another. */
  private long readerEpochId;

  /**
   * @param source selects the node or proxy to ask; its offset is ignored
   * @param onVerified runs on any thread when {@link #isVerified} may have a new result
   */
  ReadHistory(BlockingClient client, Response.LogLocation location, SubscriptionSpec source, Runnable onVerified) {
    this.client = client;
    this.location = location;
    this.source = source;
    this.onVerified = onVerified;
  }

  Optional<Position> findPosition() {
    return Optional.ofNullable(position);
  }

  /** Ignores a position that is not above the highest, or whose history is unknown. */
  void recordPosition(long offset, long leaderEpochId) {
    if (leaderEpochId != 0 && (position == null || offset > position.offset())) {
      position = new Position(offset, leaderEpochId);
    }
  }

  /** Call it when {@code reader} has opened, and poll that only once {@link #isVerified}. */
  void startReader(LogReader reader) {
    readerEpochId = reader.getLeaderEpochId();
    if (!new Position(reader.getNextOffset(), readerEpochId).equals(position)) {
      startVerification();
    }
  }

  /** Call it for each batch of {@code reader}, before the batch is used. Throws as {@link #awaitVerification} does. */
  void recordBatch(RecordBatch batch, LogReader reader) {
    if (reader.getLeaderEpochId() != readerEpochId && position != null && batch.firstOffset() < position.offset()) {
      startVerification();
      awaitVerification();
    }
    readerEpochId = reader.getLeaderEpochId();
    recordPosition(reader.getNextOffset(), readerEpochId);
  }

  /** Starts to ask the log whether it still has the records below the position. */
  @SuppressWarnings("FutureReturnValueIgnored") // The outcome is read from the verification itself.
  void startVerification() {
    if (position == null) {
      return;
    }
    SubscriptionSpec spec = new SubscriptionSpec(position.offset(), false, source.local(), source.nodeId(), "",
        client.timeout).withProxy(source.proxy()).withLeaderEpochId(position.leaderEpochId());
    verification = LogReader.openAsync(client, location, spec, 0, null, null, unused -> {}).handle((reader, error) -> {
      if (error == null) {
        reader.close();
        return Response.DONE;
      }
      // The log compares the history before it checks the floor.
      Failure failure = Failures.unwrapFailure(error);
      return failure.code() == ErrorCode.BELOW_FLOOR ? Response.DONE : failure;
    });
    verification.thenRun(onVerified);
  }

  /**
   * Returns whether no verification is running. It repeats one that found no replica, and throws with the code
   * HISTORY_DIVERGED if the log has other records.
   */
  boolean isVerified() {
    if (verification != null && verification.isDone()) {
      if (verification.join() instanceof Failure failure && Failures.isTransient(failure)) {
        startVerification();
      } else {
        awaitVerification();
      }
    }
    return verification == null;
  }

  /** Like {@link #isVerified}, but waits, and also throws the failure of an outage. */
  void awaitVerification() {
    if (verification != null) {
      Response response = client.await(verification);
      if (response instanceof Failure failure && failure.code() != ErrorCode.HISTORY_DIVERGED) {
        startVerification();
      }
      Failures.castResponse(response, Response.Done.class);
      verification = null;
    }
  }
}
