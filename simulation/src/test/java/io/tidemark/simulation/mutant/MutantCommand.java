package io.tidemark.simulation.mutant;

import io.tidemark.simulation.campaign.CampaignCommand;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs the scenario tests and the simulator on the unchanged code, and then with each mutant's classes. */
@Command(name = "simulation/mutants/run", mixinStandardHelpOptions = true, showDefaultValues = true,
    description = "Fails unless the unchanged code passes and every mutant fails the scenario that it names.")
final class MutantCommand implements Callable<Integer> {
  private static final Duration PROCESS_TIMEOUT = Duration.ofMinutes(30);
  private static final String FAILURE_PREFIX = "FAILED ";

  /** The failures of one version of the code, each as its test or seed followed by its message. */
  private record Outcome(List<String> testFailures, List<String> seedFailures) {
    boolean hasFailure() {
      return !testFailures.isEmpty() || !seedFailures.isEmpty();
    }

    List<String> listFailedTests() {
      return testFailures.stream().map(line -> line.split(" ", 2)[0]).distinct().sorted().toList();
    }

    /** Returns the first failing seed with the invariant that it violated. */
    String formatFailedSeed() {
      return seedFailures.isEmpty() ? "no seed" : seedFailures.getFirst().split(":", 2)[0];
    }
  }

  @Option(names = "--seeds", paramLabel = "FIRST..LAST", description = "Each mutant stops at its first failing seed.")
  private String seeds = "1..1000";

  @Option(names = "--jobs", description = "Mutants that run at once.")
  private int jobCount = Math.max(1, Runtime.getRuntime().availableProcessors() / 2);

  @Option(names = "--named-only", description = "Runs only the scenario that each mutant names, and no seeds.")
  private boolean namedOnly;

  @Parameters(paramLabel = "MUTANT", description = "The mutants to run. Default: all.")
  private List<String> names = new ArrayList<>();

  private final Path home = Path.of(System.getProperty("tidemark.home"));

  static void main(String[] arguments) {
    System.exit(new CommandLine(new MutantCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    List<Mutant> mutants = Mutant.readAll(home).stream()
        .filter(mutant -> names.isEmpty() || names.contains(mutant.name())).toList();
    if (mutants.size() < Math.max(1, Set.copyOf(names).size())) {
      System.err.println("not all of " + names + " are the names of .mutant files in simulation/mutants");
      return 2;
    }
    Path outputDirectory = Files.createTempDirectory(home.resolve("simulation/target"), "mutants-");
    System.out.println("The classes and the output of each run are in " + outputDirectory);
    try (ExecutorService pool = Executors.newFixedThreadPool(Math.max(1, jobCount))) {
      Future<Outcome> control = pool.submit(() -> runChecks(outputDirectory.resolve("unchanged"), mutants));
      List<Future<Outcome>> outcomes = mutants.stream().map(mutant -> pool.submit(() -> {
        mutant.compileTo(Files.createDirectory(outputDirectory.resolve(mutant.name())));
        return runChecks(outputDirectory.resolve(mutant.name()), List.of(mutant));
      })).toList();
      if (control.get().hasFailure()) {
        outcomes.forEach(outcome -> outcome.cancel(true));
        System.out.println("The unchanged code fails, so a mutant's failure proves nothing: "
            + control.get().listFailedTests() + ", " + control.get().formatFailedSeed());
        return 1;
      }
      System.out.println("passed   the unchanged code");
      int caughtCount = 0;
      for (int index = 0; index < mutants.size(); index++) {
        caughtCount += reportOutcome(mutants.get(index), outcomes.get(index).get()) ? 1 : 0;
      }
      System.out.println("mutants=" + mutants.size() + " caught=" + caughtCount);
      return caughtCount == mutants.size() ? 0 : 1;
    }
  }

  /** Prints what detected the mutant, and returns whether that includes the scenario that it names. */
  private static boolean reportOutcome(Mutant mutant, Outcome outcome) {
    List<String> failedTests = outcome.listFailedTests();
    boolean caught = failedTests.contains(mutant.detectingTest());
    System.out.printf("%-8s %s%n           %s %s%n           %d other scenarios and %s failed%n",
        caught ? "caught" : "SURVIVED", mutant, mutant.detectingTest(), caught ? "failed" : "passed",
        failedTests.size() - (caught ? 1 : 0), outcome.formatFailedSeed());
    return caught;
  }

  private Outcome runChecks(Path directory, List<Mutant> mutants) throws IOException, InterruptedException {
    Files.createDirectories(directory);
    if (namedOnly) {
      return new Outcome(runProcess(directory, ScenarioLauncher.class,
          mutants.stream().map(Mutant::detectingTest).toArray(String[]::new)), List.of());
    }
    return new Outcome(runProcess(directory, ScenarioLauncher.class),
        runProcess(directory, CampaignCommand.class, "--seeds", seeds, "--threads", "1", "--max-failures", "1"));
  }

  /** Returns the reported failures. A process that crashes or hangs has detected nothing, so that is an error. */
  private static List<String> runProcess(Path directory, Class<?> mainClass, String... arguments)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        "-Xmx2g", "-XX:+UseSerialGC", "--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow",
        "-cp", directory + File.pathSeparator + System.getProperty("java.class.path"), mainClass.getName()));
    command.addAll(List.of(arguments));
    Path output = directory.resolve(mainClass.getSimpleName() + ".log");
    Process process = new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(output.toFile()).start();
    try {
      if (!process.waitFor(PROCESS_TIMEOUT)) {
        throw new IOException("the process timed out after " + PROCESS_TIMEOUT + "; see " + output);
      }
    } finally {
      process.destroyForcibly();
    }
    List<String> failures = Files.readAllLines(output).stream().filter(line -> line.startsWith(FAILURE_PREFIX))
        .map(line -> line.substring(FAILURE_PREFIX.length())).toList();
    if (process.exitValue() != Math.min(1, failures.size())) {
      throw new IOException("the process exited with code " + process.exitValue() + "; see " + output);
    }
    return failures;
  }
}
