package io.tidemark.server.quota;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.ThrottleNotices;
import io.tidemark.transport.Connection;
import io.tidemark.transport.ConnectionListener;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Delays the batches of one connection, in order, before they reach a log. Only the first holds a ticket, so a user's
 * connections take turns. Used on the connection's loop.
 */
final class AppendQueue {
  /** An estimate of the memory for a delayed batch, beyond its bytes. */
  private static final int OVERHEAD_BYTES = 1 << 10;

  private record DelayedBatch(long requestId, Message request, ByteBuf payload, int sizeBytes) {}

  private final UserQuotas quotas;
  private final UserUsage usage;
  private final Connection connection;
  private final ConnectionListener target;
  private final Throttle throttle;
  private final Deque<DelayedBatch> batches = new ArrayDeque<>();

  AppendQueue(UserQuotas quotas, UserUsage usage, Connection connection, ConnectionListener target) {
    this.quotas = quotas;
    this.usage = usage;
    this.connection = connection;
    this.target = target;
    throttle = new Throttle(usage.getAppends(), connection, "append-bytes-per-second",
        notice -> batches.forEach(batch -> sendNotice(batch.requestId(), notice)), this::passDueBatches);
  }

  void submitBatch(long requestId, Message request, ByteBuf payload) {
    int sizeBytes = payload.readableBytes();
    if (batches.isEmpty() && usage.getAppends().computeDelayNanos() == 0) {
      usage.getAppends().recordTransfer(sizeBytes);
      target.onMessage(connection, requestId, request, payload);
    } else if (quotas.tryReserveMemory(usage, sizeBytes + OVERHEAD_BYTES)) {
      // A slice would keep the whole read buffer allocated.
      batches.add(new DelayedBatch(requestId, request, payload.copy(), sizeBytes));
      if (batches.size() == 1 && throttle.tryPass(sizeBytes)) {
        passDueBatches();
      }
    } else {
      Failure notice = throttle.createNotice();
      sendNotice(requestId, notice);
      connection.send(requestId, notice);
    }
  }

  /** Refuses the delayed batches. */
  void close() {
    throttle.close();
    for (DelayedBatch batch; (batch = batches.poll()) != null;) {
      releaseBatch(batch);
      connection.send(batch.requestId(),
          Failure.of(ErrorCode.OVERLOADED, "the connection closed while the batch waited for its quota"));
    }
  }

  /** The first batch has passed the throttle. */
  private void passDueBatches() {
    do {
      DelayedBatch batch = batches.removeFirst();
      usage.getAppends().countTransfer(batch.sizeBytes());
      try {
        target.onMessage(connection, batch.requestId(), batch.request(), batch.payload());
      } catch (RuntimeException | Error e) {
        // The transport does this only for the exceptions of its own calls.
        connection.close();
        close();
        throw e;
      } finally {
        releaseBatch(batch);
      }
    } while (!batches.isEmpty() && throttle.tryPass(batches.getFirst().sizeBytes()));
  }

  private void releaseBatch(DelayedBatch batch) {
    batch.payload().release();
    quotas.releaseMemory(usage, batch.sizeBytes() + OVERHEAD_BYTES);
  }

  private void sendNotice(long requestId, Failure notice) {
    connection.send(ThrottleNotices.convertId(requestId), notice);
  }
}
