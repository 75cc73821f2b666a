package io.tidemark.simulation.workload;

import io.tidemark.simulation.runtime.SeededRandom;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The shape of one run's workload.
 *
 * @param maxRecordBytes values are log-uniform up to this size
 * @param maxPauseNanos a producer pauses up to this long between bursts; other users pause in proportion
 * @param maxSnapshotBytes stored snapshots are log-uniform up to this size
 * @param operatorIntervalNanos the mean time between two commands of the operator
 * @param createsLogs whether further logs are created and deleted during the faults
 */
public record WorkloadParameters(Map<String, String> logSettings, int maxRecordBytes, int maxBurstRecords,
    long maxPauseNanos, int producerCount, int readerCount, int consumerCount, int maxSnapshotBytes,
    long operatorIntervalNanos, boolean createsLogs) {
  /** Draws parameters. One run in five writes enough to fill the smallest possible budget. */
  public static WorkloadParameters draw(SeededRandom random) {
    boolean fillsBudget = random.drawChance(0.2);
    Map<String, String> settings = new TreeMap<>();
    settings.put("max-bytes", "1MiB");
    settings.put("segment-bytes",
        random.drawElement(fillsBudget ? List.of("32KiB") : List.of("4KiB", "4KiB", "16KiB")));
    settings.put("retain-bytes",
        random.drawElement(fillsBudget ? List.of("auto", "256KiB") : List.of("4KiB", "16KiB")));
    settings.put("snapshot-policy", random.drawChance(fillsBudget ? 0.7 : 0.4) ? "position" : "required");
    settings.put("snapshots-per-kind", Integer.toString(random.nextInt(1, 4)));
    return new WorkloadParameters(settings, fillsBudget ? 64 << 10 : random.drawElement(List.of(64, 1024, 4096)),
        fillsBudget ? 8 : random.drawElement(List.of(1, 4, 12)), random.drawNanos(120, 400), random.nextInt(1, 4),
        random.nextInt(0, 3), fillsBudget ? random.nextInt(1, 3) : random.nextInt(0, 3),
        random.drawChance(0.03) ? 300 << 10 : 4096, random.drawNanos(60, 800), random.drawChance(0.15));
  }
}
