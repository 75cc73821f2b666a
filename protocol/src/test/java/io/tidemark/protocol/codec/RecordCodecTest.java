package io.tidemark.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.MalformedDataException;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A codec behaves the same before and after it has changed from reflection to method handles. */
final class RecordCodecTest {
  private static final Sample SAMPLE = new Sample(1, 2, 3, true, List.of("a"));

  private record Sample(long first, long second, int count, boolean flag, List<String> names) {
    Sample {
      if (first < 0) {
        throw new IllegalArgumentException("first=" + first + " is negative");
      }
    }
  }

  static List<RecordCodec> createCodecs() {
    RecordCodec usedCodec = new RecordCodec(Sample.class);
    for (int count = 0; count < RecordCodec.MAX_REFLECTIVE_USE_COUNT; count++) {
      usedCodec.encode(SAMPLE);
    }
    return List.of(new RecordCodec(Sample.class), usedCodec);
  }

  @ParameterizedTest
  @MethodSource("createCodecs")
  void keepsTheOrderOfComponents(RecordCodec codec) {
    byte[] expected = parseHex("0000001e 0000000000000001 0000000000000002 00000003 01 00000001 00000001 61");
    assertThat(codec.encode(SAMPLE)).isEqualTo(expected);
    assertThat(codec.decode(expected)).isEqualTo(SAMPLE);
  }

  @ParameterizedTest
  @MethodSource("createCodecs")
  void givesAbsentComponentsTheirZeroValue(RecordCodec codec) {
    assertThat(codec.decode(parseHex("00000008 0000000000000007"))).isEqualTo(new Sample(7, 0, 0, false, List.of()));
  }

  @ParameterizedTest
  @MethodSource("createCodecs")
  void reportsInvalidAndTruncatedComponentsAsMalformed(RecordCodec codec) {
    assertThatThrownBy(() -> codec.decode(parseHex("00000008 ffffffffffffffff")))
        .isInstanceOf(MalformedDataException.class).hasMessageContainingAll("Sample is invalid", "first=-1");
    assertThatThrownBy(() -> codec.decode(parseHex("00000002 0000"))).isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("truncated");
  }

  private static byte[] parseHex(String text) {
    return HexFormat.of().parseHex(text.replace(" ", ""));
  }
}
