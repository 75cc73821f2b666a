package io.tidemark.protocol.frame;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.protocol.frame.FrameCodec.Frame;
import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SessionResponse;
import io.tidemark.protocol.model.LogPosition;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FrameCodecTest {
  private static final Message MESSAGE = new SessionResponse.Appended(42);

  @Property(seed = "1")
  void readsAFrameAtAnyIndexWithoutMovingTheBuffer(@ForAll long requestId, @ForAll byte[] payload,
      @ForAll @IntRange(max = 50) int index) {
    ByteBuf buffer = Unpooled.buffer().writeZero(index);
    FrameCodec.writeFrameStart(buffer, requestId, MESSAGE, payload.length);
    int frameLength = buffer.writeBytes(payload).writerIndex() - index;
    buffer.writeZero(10);

    Frame frame = FrameCodec.readFrame(buffer, index);

    assertThat(FrameCodec.readFrameLength(buffer, index)).isEqualTo(frameLength);
    assertThat(frame.requestId()).isEqualTo(requestId);
    assertThat(frame.message()).isEqualTo(MESSAGE);
    assertThat(ByteBufUtil.getBytes(frame.payload())).isEqualTo(payload);
    assertThat(buffer.readerIndex()).isZero();
  }

  @Test
  void detectsEveryFlippedBitBetweenTheFrameLengthAndThePayload() {
    int payloadIndex = encodeFrameStart(0).writerIndex();
    for (int bitIndex = Integer.SIZE; bitIndex < payloadIndex * Byte.SIZE; bitIndex++) {
      ByteBuf frame = encodeFrameStart(100).writeZero(100);
      int byteIndex = bitIndex / Byte.SIZE;
      frame.setByte(byteIndex, frame.getByte(byteIndex) ^ (1 << bitIndex % Byte.SIZE));

      assertThatThrownBy(() -> FrameCodec.readFrame(frame, 0), "bit %d", bitIndex)
          .isInstanceOf(MalformedDataException.class);
    }
  }

  @Test
  void acceptsAFrameOfTheLargestLengthAndNoLonger() {
    int largestPayloadBytes = Limits.MAX_FRAME_BYTES - encodeFrameStart(0).writerIndex();

    assertThat(FrameCodec.readFrameLength(encodeFrameStart(largestPayloadBytes), 0)).isEqualTo(Limits.MAX_FRAME_BYTES);
    assertThatThrownBy(() -> FrameCodec.readFrameLength(encodeFrameStart(largestPayloadBytes + 1), 0))
        .isInstanceOf(MalformedDataException.class).hasMessageContaining("frame length");
  }

  @ParameterizedTest
  @CsvSource({"0, -1, frame length -1", "0, 23, frame length 23", "8, 2, protocol version 2",
      "12, -1, message length -1", "12, 1000, message length 1000"})
  void namesTheInvalidFieldOfAHeader(int fieldIndex, int value, String expectedMessage) {
    ByteBuf header = encodeFrameStart(0).setInt(fieldIndex, value);

    assertThatThrownBy(() -> FrameCodec.readFrameLength(header, 0))
        .isInstanceOf(MalformedDataException.class).hasMessageContaining(expectedMessage);
  }

  @Test
  void acceptsARequestMessageOfTheLargestLengthAndNoLonger() {
    int emptyMessageBytes = encodeFrame(new NodeRequest.ResolveLog("")).readableBytes() - FrameCodec.HEADER_BYTES;
    String name = "n".repeat(Limits.MAX_REQUEST_MESSAGE_BYTES - emptyMessageBytes);

    assertThat(FrameCodec.readRequestFrame(encodeFrame(new NodeRequest.ResolveLog(name)), 0).message())
        .isEqualTo(new NodeRequest.ResolveLog(name));
    assertThatThrownBy(() -> FrameCodec.readRequestFrame(encodeFrame(new NodeRequest.ResolveLog(name + "n")), 0))
        .isInstanceOf(OversizedMessageException.class).hasMessageContainingAll("131073", "131072");
  }

  @Test
  void exemptsOnlyAStateCheckpointFromTheRequestLimit() {
    var checkpoint = new ConsensusMessage.InstallSnapshot(new byte[1 << 20], Map.of());
    var heartbeat = new ConsensusMessage.Heartbeat(new LogPosition(0, 0, 0), 0, false,
        IntStream.range(0, 20_000).boxed().collect(Collectors.toMap(nodeId -> nodeId, nodeId -> 0L)));
    Message response =
        new Response.LogList(Collections.nCopies(20_000, new Response.LogLocation(1, "", List.of(), 0)), 0);

    Message install = new PeerMessage.Consensus(1, 2, true, 3, checkpoint);
    assertThat(FrameCodec.readRequestFrame(encodeFrame(install), 0).message()).usingRecursiveComparison()
        .isEqualTo(install);
    for (Message message : List.of(new PeerMessage.Consensus(1, 2, true, 3, heartbeat), response)) {
      assertThatThrownBy(() -> FrameCodec.readRequestFrame(encodeFrame(message), 0))
          .isInstanceOf(OversizedMessageException.class);
    }
    assertThat(FrameCodec.readFrame(encodeFrame(response), 0).message()).isEqualTo(response);
  }

  private static ByteBuf encodeFrame(Message message) {
    ByteBuf buffer = Unpooled.buffer();
    FrameCodec.writeFrameStart(buffer, 7, message, 0);
    return buffer;
  }

  private static ByteBuf encodeFrameStart(int payloadBytes) {
    ByteBuf buffer = Unpooled.buffer();
    FrameCodec.writeFrameStart(buffer, 7, MESSAGE, payloadBytes);
    return buffer;
  }
}
