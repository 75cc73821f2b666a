package io.tidemark.cli.command;

import io.tidemark.api.JsonObject;
import io.tidemark.api.Results;
import io.tidemark.client.TidemarkClient;
import java.io.IOException;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** A command whose first parameter is the name of a log. */
public abstract class LogCommand extends ClientCommand {
  @Parameters(index = "0", paramLabel = "LOG", converter = Converters.LogNameConverter.class,
      description = "The log's name.")
  protected String logName;
  @Mixin
  private PartitionOption partitionOption = new PartitionOption();

  @Override
  protected final void runOnSelection(TidemarkClient client) throws IOException, InterruptedException {
    logName = partitionOption.qualifyName(logName);
    if (this instanceof RepeatedPerPartition repeated) {
      PartitionOption.PartitionAction action = name -> {
        logName = name;
        run(client);
      };
      int partitionCount = repeated.changesLog() ? client.getAdmin().getPartitionCount(logName) : 0;
      if (partitionCount > 0) {
        PartitionChange.changePartitions(getOutput(), logName, partitionCount, repeated.findToken(), action);
      } else {
        PartitionOption.runForEachPartition(client, getOutput(), logName, action);
      }
    } else {
      run(client);
    }
  }

  /** Returns an object whose first field is the log's name. */
  protected final JsonObject createResult() {
    return Results.createLogResult(logName);
  }
}
