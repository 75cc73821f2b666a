package io.tidemark.faulttests.history;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryFileTest {
  private Path file;

  @BeforeEach
  void writeValidHistory(@TempDir Path directory) throws IOException {
    file = directory.resolve("history.jsonl");
    try (HistoryWriter writer = new HistoryWriter(file)) {
      new ValidHistory().events.forEach(writer::writeEvent);
    }
  }

  @Test
  void givesSameReportAfterWritingAndReading() throws IOException {
    assertThat(HistoryChecker.checkHistory(History.readFile(file)).formatText())
        .isEqualTo(new ValidHistory().check().formatText()).endsWith("PASSED");
  }

  @Test
  void namesLineThatIsNotAnEvent() throws IOException {
    Files.writeString(file, "{\"event\":\"Append\",\"ti", StandardOpenOption.APPEND);

    assertThatThrownBy(() -> History.readFile(file))
        .hasMessageContaining("line " + (new ValidHistory().events.size() + 1));
  }

  @Test
  void doesNotOverwriteEarlierHistory() {
    assertThatThrownBy(() -> new HistoryWriter(file)).isInstanceOf(FileAlreadyExistsException.class);
  }

  @Test
  void appliesDeclaredOutageByWallClockTime() throws IOException {
    History history = History.readFile(file);

    history.addOutage(Instant.EPOCH.plusNanos(90_000), Instant.EPOCH.plusNanos(110_000));

    assertThat(HistoryChecker.checkHistory(history).getViolatedPromises()).containsExactly(Promise.MAJORITY_REQUIRED);
  }

  @Test
  void checkerSharesNoCodeWithProduct() {
    String checkerPackage = History.class.getPackageName();
    classes().that().resideInAPackage(checkerPackage).should().onlyDependOnClassesThat()
        .resideInAnyPackage(checkerPackage, "java..", "tools.jackson..", "com.fasterxml.jackson..", "org.jspecify..")
        .check(new ClassFileImporter().withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages(checkerPackage));
  }
}
