package io.tidemark.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.frame.FrameCodec;
import io.tidemark.protocol.frame.FrameCodec.Frame;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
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

  @Test
  void refusesAMessageOfManySmallElementsAndKeepsTheConnection() throws Exception {
    ByteBuf oversized = Unpooled.buffer();
    FrameCodec.writeFrameStart(oversized, 9,
        new ReplicaRequest.ChangeMembership(1, 1, Collections.nCopies(1_000_000, 1), List.of()), 0);
    try (Socket socket = fixture.connectSocket()) {
      oversized.readBytes(socket.getOutputStream(), oversized.readableBytes());
      socket.getOutputStream().write(TestFrames.encodeFrame(1, 10));
      fixture.acceptedEndpoints.take().listener().expectFrame(1, 10);
      socket.shutdownOutput();

      ByteBuf replies = Unpooled.wrappedBuffer(socket.getInputStream().readAllBytes());
      int index = 0;
      // The receiver reports progress if the frame takes long to arrive.
      while (FrameCodec.readFrame(replies, index).message().equals(Response.DONE)) {
        index += FrameCodec.readFrameLength(replies, index);
      }
      Frame reply = FrameCodec.readFrame(replies, index);
      assertThat(reply.requestId()).isEqualTo(9);
      assertThat(reply.message()).isInstanceOfSatisfying(Failure.class, failure -> {
        assertThat(failure.code()).isEqualTo(ErrorCode.LIMIT_EXCEEDED);
        assertThat(failure.message()).contains("limit of " + Limits.MAX_REQUEST_MESSAGE_BYTES);
      });
    }
  }

  @Test
  void deliversAResponseAboveTheRequestLimit() throws Exception {
    Failure response = Failure.of(ErrorCode.INVALID_ARGUMENT, "m".repeat(2 * Limits.MAX_REQUEST_MESSAGE_BYTES));
    RecordingListener client = fixture.connect(fixture.listen()).listener();

    fixture.acceptedEndpoints.take().connection().send(1, response);

    assertThat(client.frames.take().message()).isEqualTo(response);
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
