package io.tidemark.faulttests.run;

import io.tidemark.client.ClientOptions;
import io.tidemark.client.TidemarkAdmin;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.message.Response;
import io.tidemark.transport.Credentials;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * The parameters of a recording. Sizes derive from the rate, so that cuts and evictions happen every few seconds.
 *
 * @param logName a log that the recorder creates
 * @param finalTimeout how long the cluster may take to serve before the load starts and after it stops
 * @param quiet whether the load pauses every few seconds, so that the log sleeps
 * @param archiveUri a directory as the log's archive, or empty
 */
record Workload(String bootstrap, Credentials credentials, String logName, int recordsPerSecond, long seed,
    Duration finalTimeout, boolean quiet, String archiveUri) {
  /** The kind of snapshot that the log requires for a cut. */
  static final String REQUIRED_KIND = "ledger";
  /** A kind that is published too, and must not permit a cut. */
  static final String OTHER_KIND = "search";

  private static final int MEAN_RECORD_BYTES = 700;
  private static final int BUDGET_SECONDS = 10;
  private static final long MIN_BUDGET_BYTES = 4 << 20;
  private static final int QUIET_RECORDS_PER_SECOND = 200;
  private static final int QUIET_LOAD_MILLIS = 2_000;
  private static final int QUIET_PERIOD_MILLIS = 5_000;

  /** Returns the workload of a further log. Every second one is quiet. */
  Workload deriveWorkload(int index) {
    boolean isQuiet = index % 2 == 1;
    return new Workload(bootstrap, credentials, logName + "-" + index,
        isQuiet ? Math.min(recordsPerSecond, QUIET_RECORDS_PER_SECOND) : recordsPerSecond, seed * 1_000 + index,
        finalTimeout, isQuiet, archiveUri);
  }

  /** Returns this workload, without an archive, for partition 1 of a log of two. Its cuts depend on partition 0. */
  Workload moveToPartition() {
    return new Workload(bootstrap, credentials, Partitions.formatName(logName, 1), recordsPerSecond, seed, finalTimeout,
        quiet, "");
  }

  /** Returns the name of the log to which the recorded partition belongs, or else {@code logName}. */
  String getWholeLogName() {
    return Partitions.getLogName(logName);
  }

  /** Returns the location of the recorded log or partition. */
  Response.LogLocation createLog(TidemarkAdmin admin) {
    if (logName.equals(getWholeLogName())) {
      return admin.createLog(logName, getLogSettings());
    }
    admin.createPartitionedLog(getWholeLogName(), 2, getLogSettings());
    return admin.resolveLog(logName);
  }

  /** Returns whether the load pauses at this time of the history. */
  boolean isPaused(long timeMicros) {
    return quiet && Math.floorMod(timeMicros / 1_000 + seed * 777, QUIET_PERIOD_MILLIS) >= QUIET_LOAD_MILLIS;
  }

  TidemarkClient connectClient(ClientOptions.Builder options) {
    credentials.tls().ifPresent(options::tls);
    if (!credentials.token().isEmpty()) {
      options.token(credentials.token());
    }
    return TidemarkClient.connect(bootstrap, options.build());
  }

  long getBudgetBytes() {
    return Math.max(MIN_BUDGET_BYTES, (long) recordsPerSecond * MEAN_RECORD_BYTES * BUDGET_SECONDS);
  }

  Map<String, String> getLogSettings() {
    Map<String, String> settings = new HashMap<>(Map.of("max-bytes", Long.toString(getBudgetBytes()), "retain-bytes",
        Long.toString(getBudgetBytes() * 2 / 5), "snapshot-kinds", REQUIRED_KIND));
    if (!archiveUri.isEmpty()) {
      // The disks keep half a second of records, so most readers cross the local floor.
      settings.putAll(Map.of("archive-uri", archiveUri, "archive-interval", "200ms", "archive-retain", "5s",
          "retain-bytes", Long.toString(getBudgetBytes() / 20)));
    }
    return settings;
  }
}
