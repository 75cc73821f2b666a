package io.tidemark.simulation.mutant;

import java.util.List;
import java.util.Optional;
import org.junit.platform.engine.FilterResult;
import org.junit.platform.engine.TestSource;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.PostDiscoveryFilter;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;
import org.junit.platform.launcher.listeners.TestExecutionSummary;

/** Runs the scenario tests and reports as the campaign does: a line that starts with FAILED for each failure. */
final class ScenarioLauncher {
  private static final String SCENARIO_PACKAGE = "io.tidemark.simulation.scenario";
  /** Scenarios that are in the package of their fixture. */
  private static final List<String> OTHER_SCENARIO_CLASSES =
      List.of("io.tidemark.simulation.cluster.RecreatedLogTest", "io.tidemark.simulation.cluster.PartitionedLogTest",
          "io.tidemark.simulation.cluster.DiscardedMembershipTest", "io.tidemark.simulation.cluster.RestoreTest",
          "io.tidemark.simulation.disk.SharedSegmentsTest", "io.tidemark.simulation.cluster.LateCommandTest",
          "io.tidemark.simulation.cluster.RestoredOffsetTest", "io.tidemark.simulation.cluster.RestoredConsumerTest",
          "io.tidemark.simulation.cluster.PartitionPolicyTest", "io.tidemark.simulation.cluster.ArchiveRestoreTest",
          "io.tidemark.simulation.cluster.ArchiveHistoryTest", "io.tidemark.simulation.cluster.MissingRecordsTest",
          "io.tidemark.simulation.cluster.RestoredFloorTest", "io.tidemark.simulation.cluster.LostDisksArchiveTest",
          "io.tidemark.simulation.cluster.ArchiveStoreFaultsTest", "io.tidemark.simulation.cluster.LateArchiveTest",
          "io.tidemark.simulation.cluster.ArchiveUploadTest", "io.tidemark.simulation.cluster.LostRangeTest");

  private ScenarioLauncher() {}

  /** Returns the class with {@code simpleName} among those that {@link #main} runs. */
  static Class<?> findScenarioClass(String simpleName) throws ClassNotFoundException {
    String suffix = "." + simpleName;
    return Class.forName(OTHER_SCENARIO_CLASSES.stream().filter(name -> name.endsWith(suffix)).findFirst()
        .orElse(SCENARIO_PACKAGE + suffix));
  }

  /**
   * Runs the tests that {@code testNames} give as Class.method, or all if it is empty. Exits with 0 if all pass, 1 if
   * any fails, and 2 if none was found.
   */
  static void main(String[] testNames) {
    SummaryGeneratingListener listener = new SummaryGeneratingListener();
    LauncherFactory.create().execute(LauncherDiscoveryRequestBuilder.request()
        .selectors(DiscoverySelectors.selectPackage(SCENARIO_PACKAGE))
        .selectors(OTHER_SCENARIO_CLASSES.stream().map(DiscoverySelectors::selectClass).toList())
        .filters((PostDiscoveryFilter) test -> FilterResult.includedIf(
            testNames.length == 0 || findTestName(test.getSource()).stream().allMatch(List.of(testNames)::contains)))
        .build(), listener);
    TestExecutionSummary summary = listener.getSummary();
    for (TestExecutionSummary.Failure failure : summary.getFailures()) {
      String name =
          findTestName(failure.getTestIdentifier().getSource()).orElse(failure.getTestIdentifier().getDisplayName());
      System.out.println("FAILED " + name + " " + failure.getException().toString().replaceAll("\\s+", " "));
    }
    System.exit(summary.getTestsStartedCount() == 0 ? 2 : Math.min(1, summary.getFailures().size()));
  }

  private static Optional<String> findTestName(Optional<TestSource> source) {
    return source.filter(MethodSource.class::isInstance).map(MethodSource.class::cast)
        .map(method -> method.getJavaClass().getSimpleName() + "." + method.getMethodName());
  }
}
