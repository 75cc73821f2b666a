package io.tidemark.client.internal;

import io.netty.buffer.Unpooled;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.Checksums;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SnapshotCommand;
import io.tidemark.protocol.message.SnapshotRequest;
import io.tidemark.protocol.message.SnapshotResponse;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.protocol.model.SnapshotInfo;
import io.tidemark.transport.EventLoop;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Streams a stored snapshot to the leader, and starts over if the leader changes. */
public final class SnapshotUpload {
  private static final int MIN_ATTEMPT_COUNT = 5;
  private static final Duration ABORT_TIMEOUT = Duration.ofSeconds(2);
  /** Each refused attempt is an entry of the log. */
  private static final Duration UPLOAD_LIMIT_DELAY = Duration.ofMillis(200);

  /** The content of a snapshot. */
  @FunctionalInterface
  public interface Source {
    /** Fills {@code chunk} with the bytes at {@code position}. Each attempt reads in order from position 0. */
    void readChunk(long position, byte[] chunk);
  }

  private final AsyncClient client;
  private final EventLoop loop;
  private final Response.LogLocation location;
  private final Source source;
  private final Executor ioExecutor;
  private final Duration timeout;
  private final Backoff backoff;
  private final CompletableFuture<SnapshotInfo> result = new CompletableFuture<>();
  /** Has a leader epoch id from the first attempt on, so that no later attempt publishes into a restored log. */
  private volatile SnapshotCommand.BeginSnapshot command;
  private int failureCount;
  private long firstFailureNanos;

  /** {@code ioExecutor} calls {@code source} and hashes the bytes; it must run its tasks one at a time, in order. */
  public SnapshotUpload(AsyncClient client, Response.LogLocation location, SnapshotCommand.BeginSnapshot command,
      Source source,
      Executor ioExecutor) {
    this.client = client;
    this.location = location;
    this.command = command;
    this.source = source;
    this.ioExecutor = ioExecutor;
    loop = client.getEventLoop();
    timeout = client.getOptions().getRequestTimeout();
    backoff = new Backoff(client.getContext().random);
  }

  /** Starts the upload and returns the future of the committed manifest. Cancelling it aborts the upload. */
  public CompletableFuture<SnapshotInfo> start() {
    beginAttempt();
    return result;
  }

  private void beginAttempt() {
    LeaderCall call = client.createCommandCall(location, command, timeout);
    call.submit().exceptionally(Failures::unwrapFailure).thenAccept(response -> {
      if (response instanceof SnapshotResponse.UploadOpened opened) {
        if (command.leaderEpochId() == 0) {
          command =
              new SnapshotCommand.BeginSnapshot(command.offset(), command.kind(), command.sizeBytes(),
                  opened.leaderEpochId());
        }
        loop.execute(new Attempt(call.getTarget(), opened.snapshotId())::start);
      } else if (response instanceof Failure failure && isUploadLimit(failure) && shouldRetry(failure)) {
        loop.schedule(UPLOAD_LIMIT_DELAY.toNanos() + backoff.nextDelayNanos(), this::beginAttempt);
      } else {
        failUnpublished(Failures.toFailure(response));
      }
    });
  }

  /** Before its last step an upload has no effect, whatever happened to its requests. */
  private void failUnpublished(Failure failure) {
    boolean isTimeout = Failures.isTransient(failure) && failure.code() != ErrorCode.UNREACHABLE
        && failure.code() != ErrorCode.OVERLOADED;
    result.completeExceptionally(TidemarkException.of(new Failure(isTimeout ? ErrorCode.NO_QUORUM : failure.code(),
        "the snapshot was not published: " + failure.message(), 0, failure.missingRange())));
  }

  private static boolean isUploadLimit(Failure failure) {
    return failure.code() == ErrorCode.LIMIT_EXCEEDED && failure.message().endsWith(Limits.UPLOAD_LIMIT_ADVICE);
  }

  private boolean shouldRetry(Failure failure) {
    if (failureCount++ == 0) {
      firstFailureNanos = loop.getNanoTime();
    }
    return (Failures.isTransient(failure) || failure.code() == ErrorCode.UNKNOWN_SNAPSHOT || isUploadLimit(failure))
        && (failureCount < MIN_ATTEMPT_COUNT || loop.getNanoTime() - firstFailureNanos < timeout.toNanos());
  }

  private final class Attempt {
    private final NodeInfo leader;
    private final long snapshotId;
    private final MessageDigest digest = Checksums.createSha256();
    private long nextPosition;
    private int pendingChunkCount;
    private boolean ended;

    Attempt(NodeInfo leader, long snapshotId) {
      this.leader = leader;
      this.snapshotId = snapshotId;
    }

    void start() {
      result.whenComplete((unused, ignored) -> {
        if (result.isCancelled()) {
          loop.execute(() -> abandon(() -> {}));
        }
      });
      sendChunks();
    }

    private void sendChunks() {
      while (!ended && pendingChunkCount < SnapshotChunks.WINDOW_CHUNKS && nextPosition < command.sizeBytes()) {
        long position = nextPosition;
        nextPosition += SnapshotChunks.getChunkLength(position, command.sizeBytes());
        pendingChunkCount++;
        ioExecutor.execute(() -> readAndSendChunk(position));
      }
      if (!ended && pendingChunkCount == 0) {
        finish();
      }
    }

    private void readAndSendChunk(long position) {
      byte[] chunk = new byte[SnapshotChunks.getChunkLength(position, command.sizeBytes())];
      try {
        source.readChunk(position, chunk);
      } catch (RuntimeException e) {
        loop.dispatch(() -> abandon(() -> result.completeExceptionally(e)));
        return;
      }
      digest.update(chunk);
      client.callNode(leader, new SnapshotRequest.WriteSnapshotChunk(location.logId(), snapshotId, position),
          List.of(Unpooled.wrappedBuffer(chunk)), timeout, (response, unused) -> loop.dispatch(() -> {
            pendingChunkCount--;
            if (response instanceof Failure failure) {
              handleFailure(failure);
            } else {
              sendChunks();
            }
          }));
    }

    private void finish() {
      String sha256 = SnapshotChunks.finishDigest(digest);
      LogRequest request = new SnapshotRequest.FinishSnapshot(location.logId(), snapshotId, sha256);
      client.callLeader(location, request, timeout).exceptionally(Failures::unwrapFailure).thenAccept(response -> {
        if (response instanceof SnapshotResponse.SnapshotPublished published) {
          completeUpload(published.snapshot(), sha256);
        } else if (response instanceof Failure failure && failure.code() == ErrorCode.OUTCOME_UNKNOWN) {
          result.completeExceptionally(TidemarkException.of(failure));
        } else {
          handleFailure(Failures.toFailure(response));
        }
      });
    }

    /** Snapshot ids repeat after a restore, so {@code snapshot} may be another publisher's. */
    private void completeUpload(SnapshotInfo snapshot, String sha256) {
      if (snapshot.form() == SnapshotInfo.Form.STORED && snapshot.sha256().equals(sha256)
          && snapshot.offset() == location.resolveOffset(command.offset())
          && snapshot.kind().equals(command.kind().isEmpty() ? SnapshotInfo.DEFAULT_KIND : command.kind())) {
        result.complete(snapshot);
      } else {
        failUnpublished(Failure.of(ErrorCode.HISTORY_DIVERGED,
            "the log was restored during the upload, and another snapshot now has id " + snapshotId));
      }
    }

    private void handleFailure(Failure failure) {
      if (ended) {
        return;
      }
      if (shouldRetry(failure)) {
        ended = true;
        // A new upload needs the space of the old one, so the abort has the full timeout.
        loop.schedule(backoff.nextDelayNanos(), () -> abortUpload(timeout, SnapshotUpload.this::beginAttempt));
      } else {
        abandon(() -> failUnpublished(failure));
      }
    }

    private void abandon(Runnable continuation) {
      if (!ended) {
        ended = true;
        abortUpload(ABORT_TIMEOUT, continuation);
      }
    }

    private void abortUpload(Duration abortTimeout, Runnable continuation) {
      client.commitCommand(location, new SnapshotCommand.AbortSnapshot(snapshotId), abortTimeout)
          .whenComplete((unused, ignored) -> continuation.run());
    }
  }
}
