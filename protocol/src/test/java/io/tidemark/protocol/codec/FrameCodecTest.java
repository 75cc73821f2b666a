package io.tidemark.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.protocol.codec.FrameCodec.Frame;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.Response;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FrameCodecTest {
  private static final Message MESSAGE = new Response.Appended(42);

  @Property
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

  private static ByteBuf encodeFrameStart(int payloadBytes) {
    ByteBuf buffer = Unpooled.buffer();
    FrameCodec.writeFrameStart(buffer, 7, MESSAGE, payloadBytes);
    return buffer;
  }
}
