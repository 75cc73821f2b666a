package io.tidemark.simulation.mutant;

import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;
import org.junit.platform.launcher.listeners.TestExecutionSummary;

/** Runs the scenario tests and reports as the campaign does: a line that starts with FAILED for each failure. */
final class ScenarioLauncher {
  static final String SCENARIO_PACKAGE = "io.tidemark.simulation.scenario";

  private ScenarioLauncher() {}

  /** Exits with 0 if all tests pass, 1 if any fails, and 2 if none was found. */
  static void main() {
    SummaryGeneratingListener listener = new SummaryGeneratingListener();
    LauncherFactory.create().execute(LauncherDiscoveryRequestBuilder.request()
        .selectors(DiscoverySelectors.selectPackage(SCENARIO_PACKAGE)).build(), listener);
    TestExecutionSummary summary = listener.getSummary();
    for (TestExecutionSummary.Failure failure : summary.getFailures()) {
      String name = failure.getTestIdentifier().getSource().orElse(null) instanceof MethodSource method
          ? method.getJavaClass().getSimpleName() + "." + method.getMethodName()
          : failure.getTestIdentifier().getDisplayName();
      System.out.println("FAILED " + name + " " + failure.getException().toString().replaceAll("\\s+", " "));
    }
    System.exit(summary.getTestsStartedCount() == 0 ? 2 : Math.min(1, summary.getFailures().size()));
  }
}
