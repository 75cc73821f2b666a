package io.tidemark.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.frame.FrameCodec;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.NodeRequest;
import java.util.Random;

/** Builds frames whose payload is a function of their request id and size. */
final class TestFrames {
  static final Message PING = new NodeRequest.Ping();

  private TestFrames() {}

  static byte[] createPayload(long requestId, int size) {
    byte[] payload = new byte[size];
    new Random(requestId).nextBytes(payload);
    return payload;
  }

  static byte[] encodeFrameStart(long requestId, int payloadSize) {
    ByteBuf output = Unpooled.buffer();
    FrameCodec.writeFrameStart(output, requestId, PING, payloadSize);
    return ByteBufUtil.getBytes(output);
  }

  static byte[] encodeFrame(long requestId, int payloadSize) {
    return ByteBufUtil.getBytes(
        Unpooled.wrappedBuffer(encodeFrameStart(requestId, payloadSize), createPayload(requestId, payloadSize)));
  }
}
