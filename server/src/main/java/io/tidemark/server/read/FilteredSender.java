package io.tidemark.server.read;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.transport.MemoryQuota;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes a subscription's messages through its filter, one at a time and outside the event loops. The subscription
 * spends credit on the unfiltered bytes, which bounds the queue, and gets back what the filter removed. Used on the
 * connection's event loop.
 */
final class FilteredSender {
  /** {@code reservation} also covers the preceding messages that have none. */
  private record PendingMessage(ReadResponse.Records header, List<ByteBuf> payload,
      MemoryQuota.@Nullable Reservation reservation, Runnable onSent) {}

  private final Subscription subscription;
  private final BatchFilter filter;
  private final Executor executor;
  private final BiConsumer<ReadResponse.Records, ByteBuf> sendMessage;
  private final Deque<PendingMessage> queue = new ArrayDeque<>();
  private long unreservedBytes;

  FilteredSender(Subscription subscription, BatchFilter filter, Executor executor,
      BiConsumer<ReadResponse.Records, ByteBuf> sendMessage) {
    this.subscription = subscription;
    this.filter = filter;
    this.executor = executor;
    this.sendMessage = sendMessage;
  }

  /** Takes over {@code payload} and {@code reservation}. {@code onSent} runs when that reservation ends. */
  void submitMessage(ReadResponse.Records header, List<ByteBuf> payload, MemoryQuota.@Nullable Reservation reservation,
      Runnable onSent) {
    queue.add(new PendingMessage(header, payload, reservation, onSent));
    if (queue.size() == 1) {
      filterFirstMessage();
    }
  }

  private void filterFirstMessage() {
    List<ByteBuf> payload = queue.getFirst().payload();
    executor.execute(() -> {
      ByteBuf output = Unpooled.EMPTY_BUFFER;
      try {
        output = payload.getFirst().alloc().ioBuffer();
        filter.filterBatches(payload, output);
      } catch (RuntimeException | OutOfMemoryError e) {
        // This closes the subscription before the next task, which therefore sends nothing.
        subscription.fail(Failure.of(ErrorCode.REPLICA_UNAVAILABLE, "the records could not be filtered: " + e));
      }
      ByteBuf result = output;
      subscription.getEventLoop().execute(() -> completeFirstMessage(result));
    });
  }

  private void completeFirstMessage(ByteBuf output) {
    PendingMessage message = queue.removeFirst();
    int removedBytes = message.payload().stream().mapToInt(ByteBuf::readableBytes).sum() - output.readableBytes();
    message.payload().forEach(ByteBuf::release);
    unreservedBytes += output.capacity();
    MemoryQuota.Reservation reservation = message.reservation();
    if (reservation != null) {
      reservation.resize(unreservedBytes);
      unreservedBytes = 0;
    }
    if (!queue.isEmpty()) {
      filterFirstMessage();
    }
    sendMessage.accept(message.header(), reservation == null ? output : reservation.attachTo(output, message.onSent()));
    subscription.addCredit(removedBytes);
  }
}
