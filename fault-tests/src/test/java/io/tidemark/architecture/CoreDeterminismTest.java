package io.tidemark.architecture;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** A seed reproduces a simulation only if the core uses no I/O, thread, clock or unseeded random number generator. */
class CoreDeterminismTest {
  private static final String FORBIDDEN_TYPES = String.join("|",
      "java\\.io\\.(File.*|RandomAccessFile|Console|PrintStream)",
      "java\\.lang\\.(Thread.*|Process.*|Runtime)",
      "java\\.security\\.SecureRandom",
      "java\\.time\\.(Clock|InstantSource)",
      "java\\.util\\.Timer",
      "java\\.util\\.concurrent\\.(?!TimeUnit$).*");

  private static final Pattern FORBIDDEN_MEMBERS = Pattern.compile(String.join("|",
      "java\\.lang\\.System\\.(?!arraycopy).*",
      "java\\.lang\\.(Strict)?Math\\.random\\(\\)",
      "java\\.time\\..*\\.now\\(.*",
      "java\\.util\\.(Random|SplittableRandom|Date)\\.<init>\\(\\)",
      "java\\.util\\.random\\.RandomGenerator\\.(getDefault|of)\\(.*",
      "java\\.util\\.UUID\\.randomUUID\\(\\)",
      "java\\.util\\.Collections\\.shuffle\\(java\\.util\\.List\\)",
      "java\\.util\\..*\\.parallel(Stream)?\\(\\)"));

  private static final ArchRule DETERMINISM_RULE = noClasses()
      .should().dependOnClassesThat(
          resideInAnyPackage("java.nio.file..", "java.nio.channels..", "java.net..").or(nameMatching(FORBIDDEN_TYPES)))
      .orShould().accessTargetWhere(describe("the target is nondeterministic", CoreDeterminismTest::isForbidden));

  private static boolean isForbidden(JavaAccess<?> access) {
    return FORBIDDEN_MEMBERS.matcher(access.getTarget().getFullName()).matches();
  }

  @Test
  void coreIsDeterministic() {
    DETERMINISM_RULE.check(new ClassFileImporter()
        .withImportOption(new ImportOption.DoNotIncludeTests())
        .importPackages("io.tidemark.core"));
  }

  @Test
  void ruleReportsEachSourceOfNondeterminism() {
    var result = DETERMINISM_RULE.evaluate(new ClassFileImporter().importClasses(NondeterministicExample.class));

    assertThat(String.join("\n", result.getFailureReport().getDetails()))
        .contains("File.<init>", "Files.exists", "Thread.currentThread", "System.currentTimeMillis", "System.nanoTime",
            "Instant.now", "Random.<init>()", "ThreadLocalRandom.current", "UUID.randomUUID", "Math.random")
        .doesNotContain("Random.<init>(long)");
  }

  /** Analyzed, never executed. */
  private static final class NondeterministicExample {
    Object[] collectValues(Path path) {
      LongSupplier clock = System::nanoTime;
      return new Object[]{new File("data"), Files.exists(path), Thread.currentThread(), System.currentTimeMillis(),
          clock, Instant.now(), new Random(), new Random(1), ThreadLocalRandom.current(), UUID.randomUUID(),
          Math.random()};
    }
  }
}
