package io.tidemark.server.peer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.frame.ConsensusBatches;
import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Joins the small messages that the logs of an event loop send on one link in one iteration. See
 * journal/decisions/181-one-message-per-link.md. Used on that loop.
 */
final class MessageBatcher {
  /** Copying a larger payload costs more than a frame of its own. */
  static final int MAX_COPIED_BYTES = 32 << 10;
  /** Well below the limit on a frame's message. */
  private static final int MAX_MESSAGE_BYTES = 32 << 10;
  private static final int MAX_PAYLOAD_BYTES = 256 << 10;

  private final EventLoop eventLoop;
  private final ByteBufAllocator allocator;
  private final BiConsumer<PeerMessage, List<ByteBuf>> sendFrame;
  private final ByteBuf messages = Unpooled.buffer(0);
  private final List<ByteBuf> payloads = new ArrayList<>();
  private final Runnable flushTask = this::runFlushTask;
  private int payloadBytes;
  private boolean flushQueued;

  MessageBatcher(EventLoop eventLoop, ByteBufAllocator allocator, BiConsumer<PeerMessage, List<ByteBuf>> sendFrame) {
    this.eventLoop = eventLoop;
    this.allocator = allocator;
    this.sendFrame = sendFrame;
  }

  /** Takes over one reference to each payload buffer, unless it returns false because the message is too large. */
  boolean tryAddMessage(PeerMessage.Consensus envelope, List<ByteBuf> payload) {
    int sizeBytes = 0;
    for (ByteBuf buffer : payload) {
      sizeBytes += buffer.readableBytes();
    }
    if (sizeBytes > MAX_COPIED_BYTES || envelope.body() instanceof ConsensusMessage.InstallSnapshot
        || envelope.body() instanceof ConsensusMessage.StreamSnapshot) {
      return false;
    }
    ConsensusBatches.writeMessage(messages, envelope, sizeBytes);
    payloads.addAll(payload);
    payloadBytes += sizeBytes;
    if (messages.writerIndex() >= MAX_MESSAGE_BYTES || payloadBytes >= MAX_PAYLOAD_BYTES) {
      sendBatch();
    } else if (!flushQueued) {
      flushQueued = true;
      eventLoop.executeBeforeFlush(flushTask);
    }
    return true;
  }

  /** Sends the added messages, if there are any. */
  void sendBatch() {
    if (!messages.isReadable()) {
      return;
    }
    var batch = new PeerMessage.ConsensusBatch(ByteBufUtil.getBytes(messages));
    ByteBuf joined = payloadBytes == 0 ? Unpooled.EMPTY_BUFFER : allocator.ioBuffer(payloadBytes, payloadBytes);
    for (ByteBuf buffer : payloads) {
      joined.writeBytes(buffer, buffer.readerIndex(), buffer.readableBytes());
      buffer.release();
    }
    messages.clear();
    payloads.clear();
    payloadBytes = 0;
    sendFrame.accept(batch, List.of(joined));
  }

  private void runFlushTask() {
    flushQueued = false;
    sendBatch();
  }
}
