package io.tidemark.protocol.frame;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.protocol.codec.Codec;
import io.tidemark.protocol.codec.MessageGenerator;
import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.message.PeerMessage;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConsensusBatchesTest {
  private static final Codec<PeerMessage.Consensus> CODEC = Codec.of(PeerMessage.Consensus.class);

  private final MessageGenerator generator = new MessageGenerator(1);

  /** Comparing the general encodings also detects a component that a fixed layout lacks. */
  @Test
  void decodesEveryKindOfMessageWithItsPayload() {
    ByteBuf messages = Unpooled.buffer();
    ByteBuf payloads = Unpooled.buffer();
    List<String> expected = new ArrayList<>();
    for (Class<?> type : MessageGenerator.findVariants(ConsensusMessage.class)) {
      for (int payloadBytes = 0; payloadBytes < 30; payloadBytes++) {
        PeerMessage.Consensus envelope = generateEnvelope(type);
        ByteBuf payload =
            Unpooled.copiedBuffer(Integer.toString(payloadBytes % 10).repeat(payloadBytes), StandardCharsets.UTF_8);
        expected.add(describeMessage(envelope, payload));
        ConsensusBatches.writeMessage(messages, envelope, payloadBytes);
        payloads.writeBytes(payload);
      }
    }

    assertThat(decodeBatch(messages, payloads)).isEqualTo(expected);
  }

  @Test
  void rejectsTruncatedMessagesAndPayloads() {
    ByteBuf messages = Unpooled.buffer();
    ConsensusBatches.writeMessage(messages, generateEnvelope(ConsensusMessage.Progress.class), 2);

    assertThatThrownBy(() -> decodeBatch(messages, Unpooled.wrappedBuffer(new byte[1])))
        .isInstanceOf(MalformedDataException.class).hasMessageContaining("payloadBytes=2");
    for (int length = 1; length < messages.writerIndex(); length++) {
      ByteBuf truncated = messages.slice(0, length);
      assertThatThrownBy(() -> decodeBatch(truncated, Unpooled.wrappedBuffer(new byte[2])))
          .isInstanceOf(MalformedDataException.class);
    }
  }

  private PeerMessage.Consensus generateEnvelope(Class<?> bodyType) {
    return ((PeerMessage.Consensus) generator.generateValue(PeerMessage.Consensus.class))
        .withBody((ConsensusMessage) generator.generateValue(bodyType));
  }

  private static List<String> decodeBatch(ByteBuf messages, ByteBuf payloads) {
    List<String> decoded = new ArrayList<>();
    ConsensusBatches.readMessages(new PeerMessage.ConsensusBatch(ByteBufUtil.getBytes(messages)), payloads,
        (envelope, payload) -> decoded.add(describeMessage(envelope, payload)));
    return decoded;
  }

  private static String describeMessage(PeerMessage.Consensus envelope, ByteBuf payload) {
    return ByteBufUtil.hexDump(CODEC.encode(envelope)) + " " + ByteBufUtil.hexDump(payload);
  }
}
