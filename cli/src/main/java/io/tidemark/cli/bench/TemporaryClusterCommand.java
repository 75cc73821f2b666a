package io.tidemark.cli.bench;

import io.tidemark.bench.fault.TemporaryCluster;
import io.tidemark.cli.command.BaseCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A command that can start a cluster of its own. */
abstract class TemporaryClusterCommand extends BaseCommand {
  @Option(names = "--directory", paramLabel = "DIRECTORY",
      description = "Create the nodes' files in a new subdirectory of this directory. Default: /var/tmp.")
  private @Nullable Path parentDirectory;

  @Option(names = "--base-port", paramLabel = "PORT",
      description = "The first port; each node takes three. Default: free ports.")
  private @Nullable Integer basePort;

  @Option(names = "--keep", description = "Leave the cluster running afterwards.")
  private boolean keep;

  /** A use of a cluster that has not been started yet. */
  interface ClusterTask<T> {
    T run(TemporaryCluster cluster, int firstPort) throws IOException, InterruptedException;
  }

  final boolean hasClusterOptions() {
    return parentDirectory != null || basePort != null || keep;
  }

  final <T> T runWithCluster(int nodeCount, ClusterTask<T> task) throws IOException, InterruptedException {
    int firstPort = basePort != null ? basePort : TemporaryCluster.findFreeBasePort(nodeCount);
    try (TemporaryCluster cluster = new TemporaryCluster(
        Objects.requireNonNullElseGet(parentDirectory, TemporaryCluster::getDefaultParentDirectory))) {
      T result = task.run(cluster, firstPort);
      if (keep) {
        cluster.keep();
        getOutput().printNotice("""

            The cluster is still running. To explore it and then remove it:
              export TIDEMARK_CLUSTER='%s'
              tidemark log list
              tidemark retention explain
              tidemark cluster stop && rm -r "$TIDEMARK_CLUSTER"\
            """.formatted(cluster.getCluster().getDirectory().toString().replace("'", "'\\''")));
      }
      return result;
    }
  }
}
