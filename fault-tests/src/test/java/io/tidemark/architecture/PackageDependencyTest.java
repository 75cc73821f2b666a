package io.tidemark.architecture;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static io.tidemark.architecture.ModuleDependencyTest.PRODUCTION_CLASSES;

import io.tidemark.client.AppendException;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.LogStatus;
import io.tidemark.client.TidemarkException;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** The packages and layers of docs/internals/architecture.md. */
class PackageDependencyTest {
  private static final String ROOT_PACKAGE = "";

  @Test
  void corePackagesDependOnlyOnLowerLayers() {
    checkLayers("core", ROOT_PACKAGE, "log", "watermark", "leadership", "consensus", "session", "space", "retention",
        "state", "condition", "shard",
        "replica", "placement");
  }

  @Test
  void storagePackagesDependOnlyOnLowerLayers() {
    checkLayers("storage", "fs", "io", "marker", "blob", "shared", "segment", "recovery", "wal", "write", ROOT_PACKAGE);
  }

  @Test
  void serverPackagesDependOnlyOnLowerLayers() {
    checkLayers("server", "config", "runtime", "metrics", "cluster", "quota", "security", "catalog", "peer", "loop",
        "service",
        "read", "lookup", "archive", "leadership", "repair", "snapshot", "retention", "replica", "metadata",
        "controller",
        "request", "proxy", ROOT_PACKAGE, "process", "warmup");
  }

  /** The client's public package contains both the callers of its internal package and four types that it uses. */
  @Test
  void packagesFormNoCycle() {
    slices().matching("io.tidemark.(**)").should().beFreeOfCycles()
        .ignoreDependency(resideInAPackage("io.tidemark.client.internal"),
            belongToAnyOf(AppendException.class, ClientOptions.class, LogStatus.class, TidemarkException.class))
        .check(PRODUCTION_CLASSES);
  }

  /** Checks that {@code layers} lists every package of {@code module}, and that each uses only earlier ones. */
  private static void checkLayers(String module, String... layers) {
    String root = "io.tidemark." + module;
    String[] packages =
        Arrays.stream(layers).map(name -> name.equals(ROOT_PACKAGE) ? root : root + "." + name).toArray(String[]::new);
    classes().that().resideInAPackage(root + "..").should().resideInAnyPackage(packages)
        .because("a new package needs a layer in PackageDependencyTest and docs/internals/architecture.md")
        .check(PRODUCTION_CLASSES);
    for (int index = 0; index < packages.length; index++) {
      classes().that().resideInAPackage(packages[index])
          .should().onlyDependOnClassesThat(
              resideOutsideOfPackage(root + "..").or(resideInAnyPackage(Arrays.copyOf(packages, index + 1))))
          .check(PRODUCTION_CLASSES);
    }
  }
}
