package io.tidemark.architecture;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** ArchUnit fails a rule that selects no class, so a module that is missing from the class path fails its test. */
class ModuleDependencyTest {
  static final JavaClasses PRODUCTION_CLASSES = new ClassFileImporter()
      .withImportOption(new ImportOption.DoNotIncludeTests())
      .importPackages("io.tidemark");

  @ParameterizedTest(name = "{0} depends only on [{1}]")
  @CsvSource(delimiter = '|', textBlock = """
      protocol  | protocol
      transport | protocol
      client    | protocol transport
      core      | protocol
      storage   | protocol core
      archive   | protocol core
      server    | protocol transport client core storage archive
      api       | protocol client
      http      | protocol transport client core server api
      kafka     | protocol transport client core server
      bench     | protocol transport client core storage server
      """)
  void moduleDependsOnlyOnLowerModules(String module, String allowedModules) {
    String[] allowedPackages = Stream.concat(Stream.of(module), Arrays.stream(allowedModules.split(" ")))
        .map(name -> "io.tidemark." + name + "..")
        .toArray(String[]::new);
    classes().that().resideInAPackage("io.tidemark." + module + "..")
        .should().onlyDependOnClassesThat(
            resideOutsideOfPackage("io.tidemark..").or(resideInAnyPackage(allowedPackages)))
        .check(PRODUCTION_CLASSES);
  }

  @Test
  void replicationAndStorageCodeIsIndependentOfNettyChannels() {
    noClasses().that().resideInAnyPackage("io.tidemark.protocol..", "io.tidemark.core..", "io.tidemark.storage..")
        .should().dependOnClassesThat().resideInAnyPackage("io.netty.channel..", "io.netty.bootstrap..")
        .check(PRODUCTION_CLASSES);
  }
}
