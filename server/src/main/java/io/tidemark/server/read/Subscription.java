package io.tidemark.server.read;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.transport.Connection;
import io.tidemark.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One reader's position and credit, owned by its connection's event loop. A reader at the end of the log is sent the
 * buffers that all such readers share; one that is behind asks the replica for records until it has caught up.
 */
public final class Subscription {
  private static final int MAX_MESSAGE_BYTES = 1 << 20;

  private final Connection connection;
  private final long requestId;
  private final LogRequest.Subscribe request;
  private final Runnable onClosed;

  private @Nullable SubscriberGroup group;
  private long nextOffset;
  private long visibleOffset;
  private long creditBytes;
  private boolean reading;
  private boolean closed;

  public Subscription(Connection connection, long requestId, LogRequest.Subscribe request, Runnable onClosed) {
    this.connection = connection;
    this.requestId = requestId;
    this.request = request;
    this.onClosed = onClosed;
    creditBytes = Math.min(request.creditBytes(), Limits.MAX_CREDIT_BYTES);
  }

  public void addCredit(int bytes) {
    creditBytes = Math.min(creditBytes + bytes, Limits.MAX_CREDIT_BYTES);
    readIfBehind();
  }

  /** Ends the subscription with an error, in a later task. May be called from any thread. */
  public void fail(Failure failure) {
    getEventLoop().execute(() -> {
      if (!closed) {
        connection.send(requestId, failure);
        close();
      }
    });
  }

  public void close() {
    if (closed) {
      return;
    }
    closed = true;
    onClosed.run();
    if (group != null) {
      group.removeSubscription(this);
    }
  }

  LogRequest.Subscribe getRequest() {
    return request;
  }

  EventLoop getEventLoop() {
    return connection.getEventLoop();
  }

  void start(SubscriberGroup owner, Response.Subscribed opening) {
    if (closed) {
      owner.removeSubscription(this);
      return;
    }
    group = owner;
    nextOffset = opening.startOffset();
    visibleOffset = opening.endOffset();
    connection.send(requestId, opening);
    readIfBehind();
  }

  /** Sends those of {@code chunks} that continue the subscription, as far as the credit goes. */
  void offerRecords(List<RecordChunk> chunks, Response.Records header) {
    visibleOffset = Math.max(visibleOffset, header.visibleOffset());
    if (reading || closed) {
      return;
    }
    List<ByteBuf> payload = new ArrayList<>(chunks.size());
    long messageBytes = 0;
    long historyId = 0;
    for (RecordChunk chunk : chunks) {
      if (chunk.firstOffset() == nextOffset && creditBytes > 0) {
        if (messageBytes >= MAX_MESSAGE_BYTES) {
          connection.send(requestId, header.withHistoryId(historyId), payload);
          payload = new ArrayList<>();
          messageBytes = 0;
        }
        payload.add(chunk.batches().slice().retain());
        messageBytes += chunk.batches().readableBytes();
        creditBytes -= chunk.batches().readableBytes();
        nextOffset = chunk.endOffset();
        historyId = chunk.historyId();
      }
    }
    if (!payload.isEmpty()) {
      connection.send(requestId, header.withHistoryId(historyId), payload);
    }
    readIfBehind();
  }

  void onReadCompleted(List<RecordChunk> chunks, Response.Records header) {
    reading = false;
    offerRecords(chunks, header);
    RecordChunk.releaseAll(chunks);
  }

  private void readIfBehind() {
    if (group != null && !closed && !reading && creditBytes > 0 && nextOffset < visibleOffset) {
      reading = true;
      group.getFanOut().submitRead(this, nextOffset, creditBytes);
    }
  }
}
