package io.tidemark.simulation.campaign;

import io.tidemark.core.consensus.ReplicaEvent;
import io.tidemark.protocol.model.Decision;
import io.tidemark.simulation.fault.FaultKind;
import io.tidemark.simulation.invariant.Coverage;
import io.tidemark.simulation.invariant.RarePath;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;

/** The totals of a campaign. Thread-safe. */
public final class CampaignReport {
  private final Coverage coverage = new Coverage();
  private final Set<Long> failedSeeds = new TreeSet<>();
  private long runCount;
  private long stepCount;
  private long simulatedNanos;
  private long committedRecordCount;
  private long fingerprint;

  public synchronized void addResult(RunResult result) {
    runCount++;
    stepCount += result.stepCount();
    simulatedNanos += result.simulatedNanos();
    committedRecordCount += result.committedRecordCount();
    fingerprint += result.fingerprint();
    coverage.addRun(result.coverage());
    result.failure().ifPresent(_ -> failedSeeds.add(result.seed()));
  }

  public synchronized long getRunCount() {
    return runCount;
  }

  public synchronized int getFailureCount() {
    return failedSeeds.size();
  }

  /** Returns the number of runs in which {@code event} occurred. */
  public synchronized long getRunCount(Enum<?> event) {
    return coverage.getCount(event);
  }

  /** Returns a table of how many runs reached each path, followed by one line of totals. */
  public synchronized String formatSummary() {
    StringBuilder text = new StringBuilder();
    for (Enum<?>[] group : List.<Enum<?>[]>of(FaultKind.values(), ReplicaEvent.values(), Decision.Type.values(),
        RarePath.values(), ArchiveAction.values())) {
      if (Arrays.stream(group).allMatch(event -> getRunCount(event) == 0)) {
        continue;
      }
      text.append("runs by ").append(group[0].getDeclaringClass().getSimpleName()).append(":\n");
      for (Enum<?> event : group) {
        text.append(String.format(Locale.ROOT, "  %-30s %9d %6.2f%%%n", event, getRunCount(event),
            100.0 * getRunCount(event) / runCount));
      }
    }
    return text + String.format(Locale.ROOT,
        "seeds=%d failed=%d steps=%d simulated_seconds=%d committed_records=%d fingerprint=%016x failed_seeds=%s",
        runCount, failedSeeds.size(), stepCount, simulatedNanos / 1_000_000_000, committedRecordCount, fingerprint,
        failedSeeds.stream().limit(100).toList());
  }
}
