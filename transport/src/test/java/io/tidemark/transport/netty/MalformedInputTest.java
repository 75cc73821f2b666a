package io.tidemark.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.codec.FrameCodec;
import io.tidemark.protocol.codec.FrameCodec.Frame;
import io.tidemark.protocol.message.Failure;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class MalformedInputTest extends LoopbackTest {
  @Test
  void refusesAnotherProtocol() throws Exception {
    expectRefusal("GET / HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(StandardCharsets.US_ASCII), "protocol version");
  }

  @Test
  void refusesAnOversizedFrameFromItsHeaderAlone() throws Exception {
    expectRefusal(TestFrames.encodeFrameStart(2, Limits.MAX_FRAME_BYTES), "frame length");
  }

  @Test
  void refusesACorruptFrameAndIgnoresTheFramesAfterIt() throws Exception {
    ByteBuf input = Unpooled.buffer().writeBytes(TestFrames.encodeFrame(2, 0)).writeBytes(TestFrames.encodeFrame(3, 0));
    input.setByte(FrameCodec.HEADER_BYTES - 1, 99);

    expectRefusal(input.capacity(input.writerIndex()).array(), "checksum");
  }

  @Test
  void discardsAFrameThatThePeerDidNotComplete() throws Exception {
    try (Socket socket = fixture.connectSocket()) {
      socket.getOutputStream().write(TestFrames.encodeFrame(1, 500_000), 0, 200_000);
    }

    RecordingListener server = fixture.acceptedEndpoints.take().listener();
    assertThat(server.closeReason.get()).isEqualTo("closed by the peer");
    assertThat(server.frames).isEmpty();
  }

  private void expectRefusal(byte[] malformedInput, String expectedMessage) throws Exception {
    try (Socket socket = fixture.connectSocket()) {
      socket.getOutputStream().write(TestFrames.encodeFrame(1, 10));
      socket.getOutputStream().write(malformedInput);

      Frame reply = FrameCodec.readFrame(Unpooled.wrappedBuffer(socket.getInputStream().readAllBytes()), 0);
      assertThat(reply.requestId()).isZero();
      assertThat(reply.message()).isInstanceOfSatisfying(Failure.class, failure -> {
        assertThat(failure.code()).isEqualTo(ErrorCode.MALFORMED_REQUEST);
        assertThat(failure.message()).contains(expectedMessage);
      });
    }
    RecordingListener server = fixture.acceptedEndpoints.take().listener();
    assertThat(server.closeReason.get()).contains(expectedMessage);
    server.expectFrame(1, 10);
    assertThat(server.frames).isEmpty();
  }
}
