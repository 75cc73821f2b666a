package io.tidemark.server.request;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.record.RecordBatches;
import io.tidemark.server.runtime.DecompressionScheduler;
import io.tidemark.server.runtime.NodeResources;
import io.tidemark.server.runtime.Responder;
import io.tidemark.transport.EventLoop;
import io.tidemark.transport.MemoryQuota;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Supplier;

/**
 * Keeps the batches of one connection in order while some wait for a {@link DecompressionScheduler}. Connections take
 * turns, with one batch each. Used on the connection's loop.
 */
final class ValidationQueue {
  /** An estimate of the memory for a waiting batch, beyond its bytes. */
  private static final int OVERHEAD_BYTES = 1 << 10;

  private record WaitingBatch(ByteBuf bytes, MemoryQuota.Reservation reservation, Responder responder,
      Runnable validation, Runnable closeConnection) {}

  private final NodeResources resources;
  private final Deque<WaitingBatch> batches = new ArrayDeque<>();

  ValidationQueue(NodeResources resources) {
    this.resources = resources;
  }

  /**
   * Runs {@code validation} now or later, and keeps {@code bytes} valid for it; or else answers with a failure.
   *
   * @param currentLoop returns the connection's loop, which may change while batches wait
   * @param closeConnection runs if a deferred {@code validation} throws, which the transport would not notice
   */
  void submitBatch(Supplier<EventLoop> currentLoop, ByteBuf bytes, Responder responder, Runnable closeConnection,
      Runnable validation) {
    if (batches.isEmpty() && !RecordBatches.isCompressed(bytes)) {
      validation.run();
      return;
    }
    DecompressionScheduler scheduler = resources.getDecompressionScheduler(currentLoop.get());
    if (batches.isEmpty() && scheduler.hasTimeLeft()) {
      scheduler.runTask(validation);
      return;
    }
    MemoryQuota.Reservation reservation = resources.getRequestQuota()
        .tryOverdraw(bytes.readableBytes() + OVERHEAD_BYTES);
    if (reservation == null) {
      responder.respond(Failure.of(ErrorCode.OVERLOADED, "the node has too many batches to decompress; retry later"));
      return;
    }
    batches.add(new WaitingBatch(bytes.retain(), reservation, responder, validation, closeConnection));
    if (batches.size() == 1) {
      enqueueTurn(currentLoop);
    }
  }

  /** Refuses the waiting batches. */
  void close() {
    for (WaitingBatch batch; (batch = batches.poll()) != null;) {
      batch.reservation().close();
      batch.bytes().release();
      batch.responder().respond(Failure.of(ErrorCode.OVERLOADED, "the connection closed while the batch waited"));
    }
  }

  private void enqueueTurn(Supplier<EventLoop> currentLoop) {
    EventLoop loop = currentLoop.get();
    loop.dispatch(() -> resources.getDecompressionScheduler(loop).enqueueTask(() -> {
      if (currentLoop.get().equals(loop)) {
        validateNextBatch(currentLoop);
      } else {
        enqueueTurn(currentLoop);
      }
    }));
  }

  private void validateNextBatch(Supplier<EventLoop> currentLoop) {
    WaitingBatch batch = batches.poll();
    if (batch == null) {
      return;
    }
    if (!batches.isEmpty()) {
      enqueueTurn(currentLoop);
    }
    batch.reservation().close();
    try {
      batch.validation().run();
    } catch (RuntimeException | Error e) {
      batch.closeConnection().run();
      close();
      throw e;
    } finally {
      batch.bytes().release();
    }
  }
}
