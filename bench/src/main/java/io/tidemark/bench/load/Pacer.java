package io.tidemark.bench.load;

import io.tidemark.bench.workload.WeightedSampler;
import io.tidemark.bench.workload.Workload;
import io.tidemark.protocol.Partitions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Submits the records of some producers at Poisson arrival times that do not depend on any answer. One process at the
 * sum of their rates, with each arrival assigned by weight, equals independent processes and needs only one thread.
 */
final class Pacer {
  private static final double RECORDS_PER_SECOND_PER_THREAD = 75_000;
  private static final long MAX_PARK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final RunContext context;
  private final List<Producer> producers = new ArrayList<>();
  private final List<Double> shares = new ArrayList<>();
  private final WeightedSampler logs;
  private final RandomGenerator random;
  private final RecordGenerator generator;
  private double totalShare;

  private Pacer(RunContext context, WeightedSampler logs, WeightedSampler keys, RandomGenerator random) {
    this.context = context;
    this.logs = logs;
    this.random = random;
    generator = new RecordGenerator(context.workload, keys, random);
  }

  /** Divides the producers, whose keys are their indexes, among pacers with similar total rates. */
  static List<Pacer> createPacers(RunContext context, SortedMap<Integer, Producer> producers, SplittableRandom random) {
    if (producers.isEmpty()) {
      return List.of();
    }
    Workload workload = context.workload;
    double[] weights = workload.producers().computeWeights();
    double totalWeight = Arrays.stream(weights).sum();
    double ownShare = producers.keySet().stream().mapToDouble(index -> weights[index]).sum() / totalWeight;
    double peakRate =
        ownShare * workload.rateSteps().stream().mapToDouble(Workload.RateStep::recordsPerSecond).max().orElse(0);
    int pacerCount = Math.clamp((long) Math.ceil(peakRate / RECORDS_PER_SECOND_PER_THREAD), 1,
        Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, producers.size()));
    WeightedSampler logs = new WeightedSampler(workload.logs().computeWeights());
    WeightedSampler keys = new WeightedSampler(workload.keys().computeWeights());
    List<Pacer> pacers = Stream.generate(() -> new Pacer(context, logs, keys, random.split())).limit(pacerCount)
        .toList();
    List<List<Integer>> parts = workload.producers().divideByWeight(List.copyOf(producers.keySet()), pacerCount);
    for (int part = 0; part < pacerCount; part++) {
      Pacer pacer = pacers.get(part);
      for (int index : parts.get(part)) {
        pacer.producers.add(Objects.requireNonNull(producers.get(index)));
        pacer.shares.add(weights[index] / totalWeight);
        pacer.totalShare += weights[index] / totalWeight;
      }
    }
    return pacers;
  }

  /** Submits every record that is due before the load stops, however late that is. */
  void submitRecords() {
    WeightedSampler sampler = new WeightedSampler(shares.stream().mapToDouble(Double::doubleValue).toArray());
    List<Workload.RateStep> steps = context.workload.rateSteps();
    for (int index = 0; index < steps.size(); index++) {
      long endNanos = Math.min(context.workload.durationNanos(),
          index + 1 < steps.size() ? steps.get(index + 1).startNanos() : Long.MAX_VALUE);
      double meanIntervalNanos = 1e9 / (steps.get(index).recordsPerSecond() * totalShare);
      double timeNanos = steps.get(index).startNanos() + random.nextExponential() * meanIntervalNanos;
      for (; timeNanos < endNanos; timeNanos += random.nextExponential() * meanIntervalNanos) {
        byte[] key = generator.generateKey();
        byte[] value = generator.generateValue();
        if (!parkUntil((long) timeNanos)) {
          return;
        }
        producers.get(sampler.drawIndex(random)).appendRecord(selectLog(key), key, value, (long) timeNanos);
      }
    }
  }

  private int selectLog(byte[] key) {
    return context.workload.partitioned()
        ? Partitions.computePartition(key, context.logs.size())
        : logs.drawIndex(random);
  }

  /** Returns false if the load stopped before {@code timeNanos}. */
  private boolean parkUntil(long timeNanos) {
    while (timeNanos < context.clock.getStopTimeNanos()) {
      long remainingNanos = timeNanos - context.clock.getNanos();
      if (remainingNanos <= 0) {
        return true;
      }
      LockSupport.parkNanos(Math.min(remainingNanos, MAX_PARK_NANOS));
    }
    return false;
  }
}
