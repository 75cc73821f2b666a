package io.tidemark.simulation.campaign;

import io.tidemark.simulation.invariant.Coverage;
import io.tidemark.simulation.invariant.InvariantViolation;
import java.io.PrintStream;
import java.util.Arrays;
import java.util.Collections;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs a range of seeds on several threads. */
@Command(name = "run-campaign", mixinStandardHelpOptions = true, showDefaultValues = true,
    description = "Runs simulations, and prints the failing seeds and how many runs reached each path.")
public final class CampaignCommand implements Callable<Integer> {
  private static final Pattern SEED_RANGE = Pattern.compile("(\\d{1,18})(?:\\.\\.(\\d{1,18}))?");
  private static final int SEED_TIMEOUT_SECONDS = 120;
  private static final int PROGRESS_INTERVAL_RUNS = 10_000;

  private record SeedRange(long firstSeed, long lastSeed) {}

  @Option(names = "--seeds", required = true, paramLabel = "FIRST[..LAST]", description = "Both ends are included.")
  private SeedRange seeds;

  @Option(names = "--threads", description = "Simulations that run at once.")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(names = "--max-failures", description = "Start no more seeds after this many have failed.")
  private int maxFailureCount = 100;

  @Option(names = "--trace", description = "Print every frame, fault and log message, and each failure's stack.")
  private boolean trace;

  @Option(names = "--archive", description = "Simulate several sites that share an archive, with backups and restores.")
  private boolean archive;

  private final CampaignReport report = new CampaignReport();
  private final PrintStream output = System.out;

  /** Exits with 0 if every seed passes, 1 if any fails, and 2 for invalid arguments. */
  public static void main(String[] arguments) {
    System.exit(new CommandLine(new CampaignCommand()).registerConverter(SeedRange.class, CampaignCommand::parseSeeds)
        .execute(arguments));
  }

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    long startNanos = System.nanoTime();
    AtomicLong nextSeed = new AtomicLong(seeds.firstSeed());
    Callable<Boolean> worker = () -> {
      for (long seed = nextSeed.getAndIncrement(); seed <= seeds.lastSeed()
          && report.getFailureCount() < maxFailureCount; seed = nextSeed.getAndIncrement()) {
        runSeed(seed);
      }
      return true;
    };
    int workerCount = trace ? 1 : Math.max(1, threadCount);
    try (ExecutorService pool = Executors.newFixedThreadPool(workerCount)) {
      for (var outcome : pool.invokeAll(Collections.nCopies(workerCount, worker))) {
        outcome.get();
      }
    }
    output.println(report.formatSummary() + " elapsed_seconds=" + (System.nanoTime() - startNanos) / 1_000_000_000);
    return report.getFailureCount() == 0 ? 0 : 1;
  }

  /** Runs a seed on a thread of its own, which is abandoned if a task of the simulation never returns. */
  private RunResult runWithTimeout(long seed) throws InterruptedException, ExecutionException {
    Consumer<String> traceOutput = trace ? output::println : null;
    FutureTask<RunResult> run = new FutureTask<>(
        () -> archive ? ArchiveRun.runSeed(seed, traceOutput) : SimulationRun.runSeed(seed, traceOutput));
    Thread thread = Thread.ofPlatform().daemon().start(run);
    try {
      return run.get(SEED_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (TimeoutException e) {
      Throwable hang = new InvariantViolation("Progress", "the run still computes after " + SEED_TIMEOUT_SECONDS
          + " s of real time, in " + Arrays.stream(thread.getStackTrace()).map(StackTraceElement::toString)
              .filter(frame -> frame.contains("io.tidemark")).limit(8).toList(),
          null);
      return new RunResult(seed, Optional.of(hang), 0, 0, 0, 0, new Coverage());
    }
  }

  private void runSeed(long seed) throws InterruptedException, ExecutionException {
    RunResult result = runWithTimeout(seed);
    synchronized (report) {
      report.addResult(result);
      result.failure().ifPresent(failure -> {
        output.println("FAILED seed=" + seed + " " + Objects.requireNonNullElse(failure.getMessage(), failure));
        if (trace) {
          failure.printStackTrace(output);
        }
      });
      if (report.getRunCount() % PROGRESS_INTERVAL_RUNS == 0) {
        output.println("progress: seeds=" + report.getRunCount() + " failed=" + report.getFailureCount());
      }
    }
  }

  private static SeedRange parseSeeds(String text) {
    Matcher matcher = SEED_RANGE.matcher(text);
    if (matcher.matches()) {
      SeedRange range = new SeedRange(Long.parseLong(matcher.group(1)),
          Long.parseLong(Objects.requireNonNullElse(matcher.group(2), matcher.group(1))));
      if (range.firstSeed() <= range.lastSeed()) {
        return range;
      }
    }
    throw new CommandLine.TypeConversionException("'" + text + "' is not a seed or an ascending range such as 1..1000");
  }
}
