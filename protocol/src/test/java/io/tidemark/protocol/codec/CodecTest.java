package io.tidemark.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.MalformedDataException;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CodecTest {
  enum Color {
    RED, GREEN
  }

  record Original(int id) {}

  record Extended(int id, long count, boolean enabled, String name, Color color, List<Original> children,
      Optional<Integer> limit, Map<String, Integer> sizes) {}

  record OriginalList(List<Original> elements, int trailer) {}

  record ExtendedList(List<Extended> elements, int trailer) {}

  record Sizes(Map<String, Integer> sizes) {}

  record Unsupported(double ratio) {}

  sealed interface Shape {
    @WireTag(1)
    record Circle(int radius) implements Shape {
      public Circle {
        if (radius < 0) {
          throw new IllegalArgumentException("radius is negative");
        }
      }
    }

    @WireTag(2)
    record Label(String text) implements Shape {}

    @WireTag(200)
    record Fill(Color color) implements Shape {}
  }

  sealed interface Ambiguous {
    @WireTag(1)
    record First() implements Ambiguous {}

    @WireTag(1)
    record Second() implements Ambiguous {}
  }

  private static final Extended EXTENDED =
      new Extended(1, -2, true, "é", Color.GREEN, List.of(new Original(3)), Optional.of(4), Map.of("k", 5));

  @Test
  void keepsTheEncodingOfEveryTypeStable() {
    assertThat(Codec.of(Extended.class).encode(EXTENDED)).isEqualTo(parseHex("00000032 00000001 fffffffffffffffe 01"
        + " 00000002c3a9 01 00000001 0000000400000003 0100000004 00000001 000000016b 00000005"));
    assertThat(Codec.of(Shape.class).encode(new Shape.Fill(Color.RED))).isEqualTo(parseHex("c8 00000001 00"));
  }

  @Test
  void olderReaderSkipsAddedComponents() {
    byte[] encoding = Codec.of(ExtendedList.class).encode(new ExtendedList(List.of(EXTENDED, EXTENDED), 9));

    assertThat(Codec.of(OriginalList.class).decode(encoding))
        .isEqualTo(new OriginalList(List.of(new Original(1), new Original(1)), 9));
  }

  @Test
  void newerReaderGivesAbsentComponentsEmptyValues() {
    byte[] encoding = Codec.of(OriginalList.class).encode(new OriginalList(List.of(new Original(7)), 9));

    Extended expected = new Extended(7, 0, false, "", Color.RED, List.of(), Optional.empty(), Map.of());
    assertThat(Codec.of(ExtendedList.class).decode(encoding)).isEqualTo(new ExtendedList(List.of(expected), 9));
  }

  @Test
  void encodesEqualMapsIdenticallyWhateverTheirIterationOrder() {
    Map<String, Integer> ascending = new LinkedHashMap<>(Map.of("a", 1));
    ascending.put("b", 2);
    Map<String, Integer> descending = new LinkedHashMap<>(Map.of("b", 2));
    descending.put("a", 1);

    Codec<Sizes> codec = Codec.of(Sizes.class);
    assertThat(codec.encode(new Sizes(descending))).isEqualTo(codec.encode(new Sizes(ascending)));
  }

  @ParameterizedTest
  @CsvSource(delimiter = '|', textBlock = """
      ''                      | truncated
      09 00000000             | no variant with tag 9
      c8 00000001 02          | Color has no value 2
      01 00000004 ffffffff    | radius is negative
      01 00000004 00000001 00 | 1 unexpected bytes
      01 00000002 00000001    | longer than its declared 2 bytes
      01 ffffffff             | length -1
      02 00000004 7fffffff    | length 2147483647
      """)
  void namesTheDefectOfAnInvalidEncoding(String hex, String expectedMessage) {
    assertThatThrownBy(() -> Codec.of(Shape.class).decode(parseHex(hex)))
        .isInstanceOf(MalformedDataException.class).hasMessageContaining(expectedMessage);
  }

  @Test
  void rejectsTypesThatCannotBeEncoded() {
    assertThatThrownBy(() -> Codec.of(Unsupported.class)).hasMessageContaining("double has no codec");
    assertThatThrownBy(() -> Codec.of(Ambiguous.class)).hasMessageContaining("unique");
  }

  private static byte[] parseHex(String hex) {
    return HexFormat.of().parseHex(hex.replace(" ", ""));
  }
}
