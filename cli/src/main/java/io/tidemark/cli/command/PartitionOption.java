package io.tidemark.cli.command;

import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.Partitions;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that selects one partition of a log. */
public final class PartitionOption {
  @Option(names = "--partition", paramLabel = "P", converter = Converters.NonNegativeConverter.class,
      description = "One partition of the log, from 0. The name LOG:P is equivalent.")
  private @Nullable Long partition;

  /** Returns the name of the selected partition, or {@code logName} without the option. */
  public String qualifyName(String logName) {
    return partition == null ? logName
        : Partitions.formatName(Names.requireValidLogName("with --partition, log name", logName), partition);
  }

  /** Runs {@code action} with the name of each partition of a partitioned log, or else once with {@code name}. */
  public static void runForEachPartition(TidemarkClient client, Output output, String name, PartitionAction action)
      throws IOException, InterruptedException {
    int partitionCount = client.getAdmin().getPartitionCount(name);
    if (partitionCount == 0) {
      action.runOn(name);
    }
    for (int index = 0; index < partitionCount; index++) {
      output.startPartition(index);
      action.runOn(Partitions.formatName(name, index));
    }
  }

  /** The work of a command on one log or partition. */
  public interface PartitionAction {
    void runOn(String name) throws IOException, InterruptedException;
  }
}
