package io.tidemark.bench.workload;

import io.tidemark.protocol.record.Compression;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The traffic and the faults of one run. Times are in nanoseconds since the start of the run.
 *
 * @param rateSteps in the order of their start times
 * @param diskCapacityBytes the capacity of each node of a local cluster, if the file sets it
 * @param snapshots absent if the file does not set it
 * @param partitioned whether {@code logs} are the partitions of one log, which the keys select
 * @param keyConditions whether each record has a new key, and the condition that it is unchanged
 */
public record Workload(long seed, long durationNanos, long warmupNanos, PayloadKind payload, Compression compression,
    Population logs, Population producers, Population keys, List<RateStep> rateSteps, List<RecordSize> recordSizes,
    List<ReaderGroup> readerGroups, Optional<Long> diskCapacityBytes, Optional<Snapshots> snapshots,
    List<Fault> faults, boolean partitioned, boolean keyConditions) {
  /** The content of record values. */
  public enum PayloadKind {
    RANDOM, JSON
  }

  /** A number of logs, producers or keys. The weight of the one of rank r is {@code r ^ -zipfExponent}. */
  public record Population(int count, double zipfExponent) {
    public double[] computeWeights() {
      double[] weights = new double[count];
      Arrays.setAll(weights, index -> Math.pow(index + 1, -zipfExponent));
      return weights;
    }

    /** Divides {@code indexes}, which are ascending, into {@code partCount} lists with similar total weights. */
    public List<List<Integer>> divideByWeight(List<Integer> indexes, int partCount) {
      double[] weights = computeWeights();
      double[] totals = new double[partCount];
      List<List<Integer>> parts = Stream.<List<Integer>>generate(ArrayList::new).limit(partCount).toList();
      for (int index : indexes) {
        int lightest = IntStream.range(0, partCount).boxed().min(Comparator.comparingDouble(part -> totals[part]))
            .orElseThrow();
        parts.get(lightest).add(index);
        totals[lightest] += weights[index];
      }
      return parts;
    }
  }

  /** The total append rate from {@code startNanos} until the next step. */
  public record RateStep(long startNanos, double recordsPerSecond) {}

  /** A size of key plus value, and its relative frequency. */
  public record RecordSize(int bytes, double weight) {}

  /** An interval in which the readers of a group do not poll. */
  public record Pause(long startNanos, long endNanos) {}

  /** Where a reader starts. */
  public enum StartPosition {
    LATEST, EARLIEST
  }

  /**
   * Readers with the same behavior.
   *
   * @param checkpointIntervalNanos 0 for readers that are not registered as consumers
   * @param maxRecordsPerSecond the limit of each reader, or 0 for none
   * @param logsPerReader 0 for all logs
   * @param evictable whether the log may evict the registered readers
   * @param filterShardCount N if each reader has a filter for one of N key shards, otherwise 0
   * @param shardCount the number of shards if the readers are the instances of one consumer, otherwise 0
   */
  public record ReaderGroup(String name, int count, long startNanos, StartPosition from, long checkpointIntervalNanos,
      List<Pause> pauses, double maxRecordsPerSecond, int logsPerReader, boolean evictable, int filterShardCount,
      int shardCount) {
    public boolean isFiltered() {
      return filterShardCount > 0 || shardCount > 0;
    }

    public boolean isRegistered() {
      return checkpointIntervalNanos > 0;
    }
  }

  /** How often a stored snapshot of each log is published, and its size. */
  public record Snapshots(long intervalNanos, int sizeBytes) {
    public static final Snapshots DEFAULTS = new Snapshots(TimeUnit.SECONDS.toNanos(1), 64 << 10);
  }

  /** Returns whether an event at {@code timeNanos} counts in the statistics. */
  public boolean isMeasured(long timeNanos) {
    return timeNanos >= warmupNanos && timeNanos < durationNanos;
  }

  public double getMeasuredSeconds() {
    return (durationNanos - warmupNanos) / 1e9;
  }

  /** Returns this workload with snapshots, so that retention runs even if the file does not set them. */
  public Workload withDefaultSnapshots() {
    return new Workload(seed, durationNanos, warmupNanos, payload, compression, logs, producers, keys, rateSteps,
        recordSizes, readerGroups, diskCapacityBytes, snapshots.or(() -> Optional.of(Snapshots.DEFAULTS)), faults,
        partitioned, keyConditions);
  }

  public boolean hasFault(Fault.Kind kind) {
    return faults.stream().anyMatch(fault -> fault.kind() == kind);
  }

  public boolean hasFilters() {
    return readerGroups.stream().anyMatch(ReaderGroup::isFiltered);
  }

  public int countReaders() {
    return readerGroups.stream().mapToInt(ReaderGroup::count).sum();
  }
}
