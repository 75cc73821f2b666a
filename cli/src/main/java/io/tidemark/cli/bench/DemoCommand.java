package io.tidemark.cli.bench;

import io.tidemark.bench.cluster.ClusterOptions;
import io.tidemark.bench.demo.Demo;
import io.tidemark.cli.command.CommandFailure;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import tools.jackson.databind.node.ObjectNode;

/** {@code tidemark demo}. */
@Command(name = "demo", description = "Run five local nodes under load for about a minute, inject faults, and check "
    + "every guarantee.")
public final class DemoCommand extends TemporaryClusterCommand {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(60);

  @Override
  protected void run() throws IOException, InterruptedException {
    Demo demo = new Demo(this::printEvent, getTimeout(DEFAULT_TIMEOUT));
    if (!runWithCluster(ClusterOptions.DEFAULTS.nodeCount(), demo::run)) {
      throw new CommandFailure("DEMO_FAILED", "a check failed; rerun with --keep to inspect the nodes' logs");
    }
  }

  private void printEvent(ObjectNode event) {
    String message = event.path("message").asString();
    getOutput().printLine(getOutput().isJson() ? event.put("message", message.strip()).toString() : message);
    getOutput().flush();
  }
}
