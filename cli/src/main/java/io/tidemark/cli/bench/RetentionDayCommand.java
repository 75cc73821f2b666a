package io.tidemark.cli.bench;

import io.tidemark.api.JsonObject;
import io.tidemark.bench.cluster.ClusterOptions;
import io.tidemark.bench.retention.RetentionDay;
import io.tidemark.cli.command.CommandFailure;
import io.tidemark.cli.command.Converters;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tidemark retention-day}. */
@Command(name = "retention-day", description = "Run a day of lagging consumers and a lagging replica on five local "
    + "nodes with small disks, check what retention does, and plot it.")
public final class RetentionDayCommand extends TemporaryClusterCommand {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(60);

  @Option(names = "--output", paramLabel = "FILE", description = "The SVG file to write. Default: retention-day.svg.")
  private Path outputFile = Path.of("retention-day.svg");

  @Option(names = "--hour", paramLabel = "DURATION", converter = Converters.TimeoutConverter.class,
      description = "How long each of the 25 hours takes. Default: 4s, which appends 9 MB/s.")
  private Duration hourLength = Duration.ofSeconds(4);

  @Override
  protected void run() throws IOException, InterruptedException {
    RetentionDay day = new RetentionDay(hourLength, getTimeout(DEFAULT_TIMEOUT), this::printCheck);
    // An output file that cannot be written fails the command before the day runs.
    Files.writeString(outputFile, day.renderPlot());
    boolean passed = runWithCluster(ClusterOptions.DEFAULTS.nodeCount(), day::runDay);
    Files.writeString(outputFile, day.renderPlot());
    getOutput().printNotice("The plot is in " + outputFile + ".");
    if (!passed) {
      throw new CommandFailure("CHECK_FAILED", "a check failed; rerun with --keep to inspect the decision records");
    }
  }

  private void printCheck(RetentionDay.Check check) {
    String text = String.format(Locale.ROOT, "hour %4.1f  %s  %s", check.hour(), check.passed() ? "ok    " : "FAILED",
        check.expectation());
    getOutput().printResult(new JsonObject().put("hour", Math.round(check.hour()))
        .put("expectation", check.expectation()).put("passed", check.passed()), text);
    getOutput().flush();
  }
}
