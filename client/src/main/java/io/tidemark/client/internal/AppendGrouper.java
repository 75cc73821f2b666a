package io.tidemark.client.internal;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.message.AppendGroup;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Message;
import io.tidemark.transport.Connection;
import io.tidemark.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Sends the frames of one connection in order, and joins the small appends of an iteration of the event loop into one
 * {@link AppendGroup}. See journal/decisions/226-one-request-per-node.md.
 */
final class AppendGrouper {
  /** A node handles no part before it has the whole frame, so a large batch would delay the others. */
  static final int MAX_BATCH_BYTES = 32 << 10;
  static final int MAX_GROUP_BYTES = 256 << 10;
  /** Keeps a group well within the size limit of a message. */
  static final int MAX_PART_COUNT = 256;

  private final EventLoop loop;
  private final Connection connection;
  private final BooleanSupplier isEnabled;
  private final List<AppendGroup.Part> parts = new ArrayList<>();
  private final List<ByteBuf> batches = new ArrayList<>();
  private long firstRequestId;
  private int groupBytes;

  AppendGrouper(EventLoop loop, Connection connection, BooleanSupplier isEnabled) {
    this.loop = loop;
    this.connection = connection;
    this.isEnabled = isEnabled;
  }

  /** Takes over one reference to each buffer of {@code payload}. */
  void sendFrame(long requestId, Message message, List<ByteBuf> payload) {
    if (message instanceof LogRequest.Append append && isEnabled.getAsBoolean() && append.numberRanges().isEmpty()
        && payload.size() == 1 && payload.get(0).readableBytes() <= MAX_BATCH_BYTES) {
      addPart(requestId, append, payload.get(0));
    } else {
      sendGroup();
      connection.send(requestId, message, payload);
    }
  }

  private void addPart(long requestId, LogRequest.Append append, ByteBuf batch) {
    if (requestId != firstRequestId + parts.size() || parts.size() == MAX_PART_COUNT
        || groupBytes + batch.readableBytes() > MAX_GROUP_BYTES) {
      sendGroup();
    }
    parts.add(new AppendGroup.Part(append, batch.readableBytes()));
    batches.add(batch);
    groupBytes += batch.readableBytes();
    if (parts.size() == 1) {
      firstRequestId = requestId;
      loop.executeBeforeFlush(this::sendGroup);
    }
  }

  private void sendGroup() {
    if (parts.isEmpty()) {
      return;
    }
    Message message = parts.size() == 1 ? parts.get(0).append() : new AppendGroup(List.copyOf(parts));
    List<ByteBuf> payload = List.copyOf(batches);
    parts.clear();
    batches.clear();
    groupBytes = 0;
    connection.send(firstRequestId, message, payload);
  }
}
