package io.tidemark.simulation;

import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;

/** The simulator is not on the class path of the architecture tests in fault-tests. */
class PackageCycleTest {
  @Test
  void packagesFormNoCycle() {
    slices().matching("io.tidemark.(**)").should().beFreeOfCycles().check(new ClassFileImporter()
        .withImportOption(new ImportOption.DoNotIncludeTests())
        .importPackages("io.tidemark.simulation"));
  }
}
