package io.tidemark.cli.bench;

import io.tidemark.bench.cluster.HostNodes;
import io.tidemark.bench.run.Benchmark;
import io.tidemark.bench.scale.ScaleRun;
import io.tidemark.bench.workload.Workload;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ObjectNode;

/** {@code tidemark scale run}. */
@Command(name = "run", description = "Create logs, run a workload on them in each process, verify it, and print the "
    + "figures of the whole cluster as one line of JSON. The logs remain.")
final class ScaleRunCommand extends ScaleCommands.SharedCommand {
  @Option(names = "--workload", required = true, paramLabel = "FILE", description = "The load of each process.")
  private Path workloadFile;

  @Option(names = "--name", paramLabel = "NAME",
      description = "Begins the names of the logs; each run needs a new one. Default: scale.")
  private String name = "scale";

  @Option(names = "--nodes", paramLabel = "COUNT", description = "Wait until this many nodes have joined.")
  private int nodeCount;

  @Option(names = "--directory", paramLabel = "DIRECTORY",
      description = "Measure the nodes in this directory. Give it to one process on each machine.")
  private @Nullable Path directory;

  @Option(names = "--no-load", description = "Only measure this machine's nodes.")
  private boolean noLoad;

  @Option(names = "--dedicate-metadata-nodes",
      description = "Drain the five metadata nodes first, so that the controller's figures include no other log.")
  private boolean dedicatesMetadataNodes;

  @Option(names = "--log-set", paramLabel = "KEY=VALUE", description = "A setting of the run's logs. Repeatable.")
  private List<String> logAssignments = new ArrayList<>();

  @Option(names = "--latency-file", paramLabel = "FILE",
      description = "Write this process's latencies to this file, one line of JSON for each second.")
  private @Nullable Path latencyFile;

  @Override
  protected void run() throws IOException, InterruptedException {
    Consumer<String> notices = message -> getOutput().printNotice("scale: " + message);
    Workload workload = BenchCommand.readWorkload(workloadFile, notices);
    Map<String, String> logSettings = parseAssignments(logAssignments);
    Benchmark.checkLogSettings(workload, logSettings);
    try (Writer latencyOutput = latencyFile == null ? Writer.nullWriter() : Files.newBufferedWriter(latencyFile)) {
      ObjectNode result = new ScaleRun(requireBootstrap(), name, processIndex, processCount, nodeCount,
          dedicatesMetadataNodes, getTimeout(ScaleCommands.DEFAULT_TIMEOUT), latencyOutput, notices)
          .run(workload, logSettings, !noLoad, directory == null ? List.of() : HostNodes.open(directory).nodes());
      getOutput().printLine(result.toString());
      BenchCommand.requireVerified(result);
    }
  }
}
