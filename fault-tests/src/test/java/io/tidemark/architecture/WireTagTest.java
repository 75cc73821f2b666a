package io.tidemark.architecture;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.tidemark.protocol.codec.WireTag;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Tags are in stored data and in released clients, so {@code wire-tags.txt} pins each one to its record. */
class WireTagTest {
  @Test
  void everyRecordHasItsPinnedTag() throws IOException {
    List<String> actualLines = new ClassFileImporter().withImportOption(new ImportOption.DoNotIncludeTests())
        .withImportOption(location -> !location.contains("-tests.jar")).importPackages("io.tidemark").stream()
        .filter(type -> type.isAnnotatedWith(WireTag.class)).flatMap(type -> formatLines(type.reflect())).toList();

    assertThat(actualLines).containsExactlyInAnyOrderElementsOf(
        readPinnedLines().stream().filter(line -> !line.endsWith(" (retired)")).toList());
  }

  @Test
  void noTagIsPinnedTwice() throws IOException {
    assertThat(readPinnedLines()).map(line -> line.substring(0, line.lastIndexOf(' '))).doesNotHaveDuplicates();
  }

  private static Stream<String> formatLines(Class<?> recordType) {
    int tag = recordType.getAnnotation(WireTag.class).value();
    return findSealedRoots(recordType).distinct()
        .map(root -> root.getSimpleName() + " " + tag + " " + recordType.getSimpleName());
  }

  private static Stream<Class<?>> findSealedRoots(Class<?> type) {
    List<Class<?>> parents = Arrays.stream(type.getInterfaces()).filter(Class::isSealed).toList();
    return parents.isEmpty() ? Stream.of(type) : parents.stream().flatMap(WireTagTest::findSealedRoots);
  }

  private static List<String> readPinnedLines() throws IOException {
    try (InputStream input = Objects.requireNonNull(WireTagTest.class.getResourceAsStream("/wire-tags.txt"))) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8).lines()
          .filter(line -> !line.isBlank() && !line.startsWith("#")).toList();
    }
  }
}
