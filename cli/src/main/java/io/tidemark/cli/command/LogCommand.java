package io.tidemark.cli.command;

import io.tidemark.api.JsonObject;
import io.tidemark.api.Results;
import picocli.CommandLine.Parameters;

/** A command whose first parameter is the name of a log. */
public abstract class LogCommand extends ClientCommand {
  @Parameters(index = "0", paramLabel = "LOG", converter = Converters.LogNameConverter.class,
      description = "The log's name.")
  protected String logName;

  /** Returns an object whose first field is the log's name. */
  protected final JsonObject createResult() {
    return Results.createLogResult(logName);
  }
}
