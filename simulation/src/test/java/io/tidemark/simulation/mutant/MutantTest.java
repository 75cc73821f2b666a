package io.tidemark.simulation.mutant;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class MutantTest {
  static List<Mutant> readMutants() throws IOException {
    return Mutant.readAll(Path.of(System.getProperty("tidemark.home")));
  }

  @ParameterizedTest
  @MethodSource("readMutants")
  @Tag("long")
  void appliesToTheCurrentSourceAndCompiles(Mutant mutant, @TempDir Path outputDirectory) throws IOException {
    mutant.compileTo(outputDirectory);

    assertThat(outputDirectory).isDirectoryRecursivelyContaining("glob:**.class");
  }

  @ParameterizedTest
  @MethodSource("readMutants")
  void namesAnExistingScenario(Mutant mutant) throws ClassNotFoundException {
    String[] classAndMethod = mutant.detectingTest().split("\\.", 2);

    assertThat(ScenarioLauncher.findScenarioClass(classAndMethod[0])).hasDeclaredMethods(classAndMethod[1]);
  }
}
