package io.tidemark.client.internal;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.protocol.block.BlockRange;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.StreamControl;
import io.tidemark.protocol.model.Address;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The requests for one log's blocks to one source. It verifies each part, and returns credit on arrival, so the owner
 * bounds its memory by what it asks for. Used on the client's event loop.
 */
public final class BlockStream {
  private static final long OPEN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Receives the events of a stream, each in a later task than the call that caused it. */
  public interface Listener {
    /** Called once, first. Requests may follow if {@code subscribed} has an end position. */
    void onOpened(ReadResponse.Subscribed subscribed);

    /** Delivers a verified part. {@code batches} is valid only during the call, unless the listener retains it. */
    void onPart(ReadResponse.BlockData data, ByteBuf batches);

    /** Reports the end of one request. */
    void onRefused(ReadResponse.FetchRefused refusal);

    /** Called last, unless the owner has closed the stream. A silent source fails it after 750 ms. */
    void onFailure(Failure failure);

    /** Delivers an announcement, if the source is another proxy. */
    default void onRanges(List<BlockRange> ranges) {}

    /** Called while a quota delays the stream. */
    default void onThrottled() {}
  }

  private final Address address;
  private final Listener listener;
  private final Exchange exchange;
  /** What the source lacks of the full credit. */
  private int usedCreditBytes = Limits.MAX_CREDIT_BYTES;

  BlockStream(ClientContext context, Address address, Message request, Listener listener) {
    this.address = address;
    this.listener = listener;
    ResponseHandler handler = this::handleResponse;
    exchange = context.connections.send(address, request, List.of(), handler.withThrottleAction(listener::onThrottled))
        .setSilenceLimit(NodeConnection.FAILOVER_SILENCE_NANOS).setTimeout(OPEN_TIMEOUT_NANOS);
  }

  public Address getAddress() {
    return address;
  }

  /** Delays the pings of an idle stream by {@code quietNanos}, and the detection of a silent source as much. */
  public void setQuietNanos(long quietNanos) {
    exchange.setQuietNanos(quietNanos);
  }

  /** Call it only after {@link Listener#onOpened}. */
  public void fetchBlocks(StreamControl.FetchBlocks request) {
    exchange.sendControl(request);
    // Credit before the first request would start a push of all records.
    refillCredit();
  }

  public void cancelFetch(long fetchId) {
    exchange.sendControl(new StreamControl.CancelFetch(fetchId));
  }

  /** Ends the stream without calling the listener. */
  public void close() {
    exchange.cancel();
  }

  private void refillCredit() {
    if (usedCreditBytes >= Limits.MAX_CREDIT_BYTES / 4) {
      exchange.sendControl(new StreamControl.AddCredit(usedCreditBytes));
      usedCreditBytes = 0;
    }
  }

  private void handleResponse(Response response, ByteBuf payload) {
    if (response instanceof ReadResponse.BlockData data) {
      handlePart(data, payload);
    } else if (response instanceof ReadResponse.FetchRefused refusal) {
      listener.onRefused(refusal);
    } else if (response instanceof ReadResponse.BlockRanges announcement) {
      listener.onRanges(announcement.ranges());
    } else if (response instanceof ReadResponse.Subscribed subscribed) {
      listener.onOpened(subscribed);
    } else {
      close();
      listener.onFailure(Failures.toFailure(response));
    }
  }

  private void handlePart(ReadResponse.BlockData data, ByteBuf batches) {
    try {
      data.part().verifyBatches(batches);
    } catch (MalformedDataException e) {
      close();
      listener.onFailure(Failure.of(ErrorCode.CORRUPT_DATA, "source at " + address + ": " + e.getMessage()));
      return;
    }
    usedCreditBytes += batches.readableBytes();
    refillCredit();
    listener.onPart(data, batches);
  }
}
