package io.tidemark.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidemark.protocol.MalformedDataException;
import io.tidemark.protocol.message.Message;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Positive;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class MessageCodecTest {
  private static final Codec<Message> CODEC = Codec.of(Message.class);

  static List<Class<?>> findMessageTypes() {
    return MessageGenerator.findVariants(Message.class);
  }

  @ParameterizedTest
  @MethodSource("findMessageTypes")
  void decodesEveryMessageToTheEncodedValue(Class<?> messageType) {
    MessageGenerator generator = new MessageGenerator(1);
    for (int round = 0; round < 50; round++) {
      Message message = (Message) generator.generateValue(messageType);

      Message decoded = CODEC.decode(CODEC.encode(message));

      // Records compare array components by identity.
      if (!decoded.equals(message)) {
        assertThat(decoded).hasSameClassAs(message).usingRecursiveComparison().isEqualTo(message);
      }
      assertThat(CODEC.encode(decoded)).isEqualTo(CODEC.encode(message));
    }
  }

  @ParameterizedTest
  @MethodSource("findMessageTypes")
  void compiledCodecMatchesTheReflectiveOneForEveryDeclaredLength(Class<?> messageType) {
    var reflective = new RecordCodec(messageType);
    var compiled = new RecordCodec(messageType);
    compiled.compileComponents();
    Object message = new MessageGenerator(1).generateValue(messageType);
    byte[] encoding = reflective.encode(message);

    assertThat(compiled.encode(message)).isEqualTo(encoding);
    // An earlier release ends the record before a component, and a later one adds bytes.
    for (int length = 0; length <= Math.min(200, encoding.length); length++) {
      byte[] resized = ByteBuffer.wrap(Arrays.copyOf(encoding, Integer.BYTES + length)).putInt(length).array();
      assertThat(reencode(compiled, resized)).isEqualTo(reencode(reflective, resized));
    }
    assertThat(reencode(compiled, encoding)).isEqualTo(HexFormat.of().formatHex(encoding));
  }

  @Property(seed = "1")
  void rejectsEveryTruncatedMessage(@ForAll long seed, @ForAll @Positive int length) {
    byte[] encoding = generateEncoding(seed);

    assertThatThrownBy(() -> CODEC.decode(Arrays.copyOf(encoding, length % encoding.length)))
        .isInstanceOf(MalformedDataException.class);
  }

  @Property(tries = 10_000, seed = "1")
  void throwsOnlyMalformedDataExceptionForAlteredBytes(@ForAll long seed, @ForAll @Positive int index,
      @ForAll byte value) {
    byte[] encoding = generateEncoding(seed);
    encoding[index % encoding.length] = value;

    Throwable failure = catchThrowable(() -> CODEC.decode(encoding));

    if (failure != null) {
      assertThat(failure).isInstanceOf(MalformedDataException.class);
    }
  }

  private static String reencode(Codec<Object> codec, byte[] encoding) {
    try {
      return HexFormat.of().formatHex(codec.encode(codec.decode(encoding)));
    } catch (MalformedDataException e) {
      return e.getMessage();
    }
  }

  private static byte[] generateEncoding(long seed) {
    return CODEC.encode((Message) new MessageGenerator(seed).generateValue(Message.class));
  }
}
