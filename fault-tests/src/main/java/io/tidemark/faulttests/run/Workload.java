package io.tidemark.faulttests.run;

import java.time.Duration;
import java.util.Map;

/**
 * The parameters of a recording. Sizes derive from the rate, so that cuts and evictions happen every few seconds.
 *
 * @param logName a log that the recorder creates
 * @param finalTimeout how long the cluster may take to serve before the load starts and after it stops
 */
record Workload(String bootstrap, String logName, int recordsPerSecond, long seed, Duration finalTimeout) {
  /** The kind of snapshot that the log requires for a cut. */
  static final String REQUIRED_KIND = "ledger";
  /** A kind that is published too, and must not permit a cut. */
  static final String OTHER_KIND = "search";

  private static final int MEAN_RECORD_BYTES = 700;
  private static final int BUDGET_SECONDS = 10;
  private static final long MIN_BUDGET_BYTES = 4 << 20;

  long getBudgetBytes() {
    return Math.max(MIN_BUDGET_BYTES, (long) recordsPerSecond * MEAN_RECORD_BYTES * BUDGET_SECONDS);
  }

  Map<String, String> getLogSettings() {
    return Map.of("max-bytes", Long.toString(getBudgetBytes()), "retain-bytes", Long.toString(getBudgetBytes() * 2 / 5),
        "snapshot-kinds", REQUIRED_KIND);
  }
}
