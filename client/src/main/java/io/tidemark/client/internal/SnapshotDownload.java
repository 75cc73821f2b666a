package io.tidemark.client.internal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.Checksums;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SnapshotRequest;
import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.model.SnapshotInfo;
import io.tidemark.transport.EventLoop;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Streams a stored snapshot from one replica at a time. After a failure it continues on the next replica at the same
 * position; after a SHA-256 mismatch it starts over without the replica that sent the last chunk.
 */
public final class SnapshotDownload {
  /** A replica whose disk hangs still answers pings. The limit doubles each time it passes, for slow links. */
  private static final Duration FIRST_CHUNK_TIMEOUT = Duration.ofSeconds(5);

  /** Where the content of a snapshot goes. It is unverified until the download completes. */
  @FunctionalInterface
  public interface Sink {
    /** Stores {@code chunk} at {@code position}. Positions are consecutive, and may start over at 0. */
    void writeChunk(long position, byte[] chunk);
  }

  private final AsyncClient client;
  private final EventLoop loop;
  private final Response.LogLocation location;
  private final SnapshotInfo snapshot;
  private final Sink sink;
  private final Executor ioExecutor;
  private final Duration timeout;
  private final NodeRotation rotation;
  private final CompletableFuture<SnapshotInfo> result = new CompletableFuture<>();
  private final Set<Address> excludedReplicas = new HashSet<>();
  /** Those whose rights may lack a recent grant. A denial counts once the others have had their turn. */
  private final Set<Address> denyingReplicas = new HashSet<>();
  private final Map<Long, byte[]> earlyChunks = new HashMap<>();
  private final MessageDigest digest = Checksums.createSha256();
  /** The bytes below this position have been passed to {@code ioExecutor}. */
  private long receivedPosition;
  /** The number of chunks that {@code ioExecutor} has not written. */
  private int unwrittenCount;
  private long progressNanos;
  private long progressFrameCount;
  private Duration chunkTimeout = FIRST_CHUNK_TIMEOUT;
  /** The attempts that have failed since the last progress. */
  private int failureCount;
  private int unknownSnapshotCount;
  private @Nullable Failure unknownSnapshot;
  private @Nullable Attempt attempt;

  /** {@code ioExecutor} calls {@code sink} and hashes the bytes; it must run its tasks one at a time, in order. */
  public SnapshotDownload(AsyncClient client, Response.LogLocation location, SnapshotInfo snapshot, Sink sink,
      Executor ioExecutor) {
    this.client = client;
    this.location = location;
    this.snapshot = snapshot;
    this.sink = sink;
    this.ioExecutor = ioExecutor;
    loop = client.getEventLoop();
    timeout = client.getOptions().getRequestTimeout();
    rotation = new NodeRotation(() -> client.getContext().getRoute(location).rankReplicas().stream()
        .filter(address -> !excludedReplicas.contains(address)).toList(),
        () -> client.getContext().getRoute(location).refreshLocation(), client.getContext().random);
  }

  /** Starts the download and returns a future that completes once the content is verified. Call it once. */
  public CompletableFuture<SnapshotInfo> start() {
    loop.execute(() -> {
      recordProgress();
      beginAttempt(Failure.of(ErrorCode.UNREACHABLE, LogRoute.describeLog(location) + " has no replicas"));
    });
    return result;
  }

  private void recordProgress() {
    failureCount = 0;
    progressNanos = loop.getNanoTime();
    progressFrameCount = client.getContext().connections.getFrameCount();
  }

  private void beginAttempt(Failure previousFailure) {
    Address address = rotation.selectNode();
    if (address == null) {
      result.completeExceptionally(TidemarkException.of(previousFailure));
    } else {
      attempt = new Attempt(address);
      attempt.advance();
    }
  }

  private void writeChunk(long position, byte[] chunk) {
    try {
      sink.writeChunk(position, chunk);
    } catch (RuntimeException e) {
      result.completeExceptionally(e);
    }
    digest.update(chunk);
    loop.execute(() -> {
      unwrittenCount--;
      // Nothing is requested while the sink is busy, so that time is no fault of a replica.
      recordProgress();
      if (attempt != null) {
        attempt.advance();
      }
    });
  }

  private final class Attempt {
    private final Address address;
    private long requestPosition = receivedPosition;
    private int unansweredCount;
    private final long startNanos = loop.getNanoTime();
    /** The refusal after which the attempt only awaits the chunks that the replica has accepted. */
    private @Nullable Failure overload;

    Attempt(Address address) {
      this.address = address;
    }

    void advance() {
      if (overload != null) {
        if (unansweredCount == 0) {
          handleFailure(overload);
        }
        return;
      }
      long windowBytes = (long) (SnapshotChunks.WINDOW_CHUNKS - unwrittenCount) * SnapshotChunks.CHUNK_BYTES;
      while (!result.isDone() && requestPosition < Math.min(snapshot.sizeBytes(), receivedPosition + windowBytes)) {
        long position = requestPosition;
        int length = SnapshotChunks.getChunkLength(position, snapshot.sizeBytes());
        requestPosition += length;
        if (position < receivedPosition || earlyChunks.containsKey(position)) {
          continue;
        }
        unansweredCount++;
        new SingleCall(client.getContext(), address,
            new SnapshotRequest.ReadSnapshotChunk(location.logId(), snapshot.snapshotId(), position, length), List.of(),
            Collections.min(List.of(timeout, chunkTimeout)),
            (response, payload) -> handleResponse(position, length, response, payload)).submit();
      }
      if (receivedPosition == snapshot.sizeBytes() && unwrittenCount == 0) {
        verifyDigest();
      }
    }

    private void handleResponse(long position, int length, Response response, ByteBuf payload) {
      if (attempt != this) {
        return;
      }
      unansweredCount--;
      if (response instanceof Failure failure && failure.code() == ErrorCode.OVERLOADED) {
        overload = failure;
        advance();
      } else if (response instanceof Failure failure) {
        handleFailure(failure);
      } else if (payload.readableBytes() != length) {
        handleFailure(Failure.of(ErrorCode.CORRUPT_DATA, "node at " + address + " sent " + payload.readableBytes()
            + " bytes of snapshot " + snapshot.snapshotId() + " at position " + position + ", expected " + length));
      } else {
        recordProgress();
        earlyChunks.put(position, ByteBufUtil.getBytes(payload));
        while (earlyChunks.containsKey(receivedPosition)) {
          long chunkPosition = receivedPosition;
          byte[] chunk = Objects.requireNonNull(earlyChunks.remove(chunkPosition));
          receivedPosition += chunk.length;
          unwrittenCount++;
          ioExecutor.execute(() -> writeChunk(chunkPosition, chunk));
        }
        if (overload != null) {
          advance();
        }
      }
    }

    private void verifyDigest() {
      String sha256 = SnapshotChunks.finishDigest(digest);
      if (sha256.equals(snapshot.sha256())) {
        attempt = null;
        result.complete(snapshot);
        return;
      }
      receivedPosition = 0;
      handleFailure(Failure.of(ErrorCode.CORRUPT_DATA, "snapshot " + snapshot.snapshotId() + " from node at " + address
          + " has SHA-256 " + sha256 + ", expected " + snapshot.sha256() + "; use another snapshot"));
    }

    private void handleFailure(Failure failure) {
      attempt = null;
      failureCount++;
      if (loop.getNanoTime() - startNanos >= chunkTimeout.toNanos() && chunkTimeout.compareTo(timeout) < 0) {
        chunkTimeout = chunkTimeout.multipliedBy(2);
      }
      if (failure.code() == ErrorCode.UNKNOWN_SNAPSHOT) {
        unknownSnapshot = failure;
        unknownSnapshotCount++;
      }
      boolean hasTriedAll = failureCount >= location.replicas().size();
      if (failure.code() == ErrorCode.CORRUPT_DATA || failure.code() == ErrorCode.UNKNOWN_SNAPSHOT) {
        excludedReplicas.add(address);
      } else if (Failures.isUnconfirmedDenial(failure) ? !denyingReplicas.add(address) && hasTriedAll
          : !Failures.isTransient(failure)) {
        result.completeExceptionally(TidemarkException.of(failure));
        return;
      } else if (hasTriedAll && unknownSnapshot != null && unknownSnapshotCount > location.replicas().size() / 2) {
        result.completeExceptionally(TidemarkException.of(unknownSnapshot));
        return;
      } else if (hasTriedAll && loop.getNanoTime() - progressNanos >= timeout.toNanos()) {
        result.completeExceptionally(TidemarkException.of(client.getContext()
            .createTimeoutFailure("snapshot " + snapshot.snapshotId(), timeout, progressFrameCount, failure.message(),
                failure.code() == ErrorCode.OVERLOADED)));
        return;
      }
      loop.schedule(rotation.nextDelayNanos(), () -> beginAttempt(failure));
    }
  }
}
