package io.tidemark.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.frame.FrameCodec;
import io.tidemark.protocol.frame.FrameCodec.Frame;
import java.util.ArrayList;
import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;

class FrameDecoderTest {
  private final TrackingAllocator allocator = new TrackingAllocator();

  @Property(tries = 200, seed = "1")
  void deliversTheSameFramesForEverySplitOfTheStream(@ForAll("generateSizes") List<Integer> payloadSizes,
      @ForAll("generateSizes") List<Integer> readSizes) {
    ByteBuf stream = Unpooled.buffer();
    for (int index = 0; index < payloadSizes.size(); index++) {
      stream.writeBytes(TestFrames.encodeFrame(index, payloadSizes.get(index)));
    }
    List<Frame> frames = new ArrayList<>();
    FrameDecoder decoder = createRetainingDecoder(frames);

    for (int readIndex = 0; stream.isReadable(); readIndex++) {
      int readSize = readIndex < readSizes.size() ? readSizes.get(readIndex) + 1 : 4096;
      ByteBuf partialFrame = decoder.retainReadBuffer();
      ByteBuf input = partialFrame != null ? partialFrame : allocator.directBuffer(readSize);
      input.writeBytes(stream, Math.min(readSize, Math.min(input.writableBytes(), stream.readableBytes())));
      decoder.decodeInput(input);
    }

    assertThat(frames).hasSameSizeAs(payloadSizes);
    for (int index = 0; index < frames.size(); index++) {
      Frame frame = frames.get(index);
      assertThat(frame.requestId()).isEqualTo(index);
      assertThat(ByteBufUtil.getBytes(frame.payload()))
          .isEqualTo(TestFrames.createPayload(index, payloadSizes.get(index)));
      frame.payload().release();
    }
    assertThat(allocator.getAllocatedBytes()).isZero();
  }

  @Provide
  Arbitrary<List<Integer>> generateSizes() {
    return Arbitraries.oneOf(Arbitraries.integers().between(0, 40), Arbitraries.integers().between(0, 200_000))
        .list().ofMaxSize(12);
  }

  @Test
  void doesNotCopyAFrameThatLiesWithinOneReadBuffer() {
    List<Frame> frames = new ArrayList<>();
    ByteBuf input = Unpooled.wrappedBuffer(TestFrames.encodeFrame(1, 100));

    createRetainingDecoder(frames).decodeInput(input);

    assertThat(frames.get(0).payload().array()).isSameAs(input.array());
  }

  @Test
  void allocatesInProportionToReceivedBytesRatherThanTheDeclaredLength() {
    FrameDecoder decoder = createRetainingDecoder(new ArrayList<>());

    decoder.decodeInput(Unpooled.wrappedBuffer(TestFrames.encodeFrameStart(1, Limits.MAX_FRAME_BYTES - 100)));
    assertThat(allocator.getAllocatedBytes()).isEqualTo(FrameDecoder.MAX_INITIAL_FRAME_BUFFER_BYTES);

    decoder.decodeInput(Unpooled.wrappedBuffer(new byte[3 << 20]));
    assertThat(allocator.getAllocatedBytes()).isEqualTo(8 << 20);

    decoder.releasePartialFrame();
    assertThat(allocator.getAllocatedBytes()).isZero();
  }

  private FrameDecoder createRetainingDecoder(List<Frame> frames) {
    return new FrameDecoder(allocator, (input, index) -> {
      Frame frame = FrameCodec.readFrame(input, index);
      frame.payload().retain();
      frames.add(frame);
    });
  }
}
