package io.tidemark.cli.bench;

import io.tidemark.bench.fault.FlushStallShim;
import io.tidemark.cli.command.BaseCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.json.JsonMapper;

/** {@code tidemark stall-shim}. */
@Command(name = "stall-shim", description = "Build the library through which 'bench --stall-shim' stalls flushes, and "
    + "print the variables that load it: env $(tidemark stall-shim DIRECTORY) tidemark server --config FILE")
public final class StallShimCommand extends BaseCommand {
  @Parameters(paramLabel = "DIRECTORY", description = "For the library and its control file. Existing ones are kept.")
  private Path directory;

  @Override
  protected void run() throws IOException, InterruptedException {
    Map<String, String> variables = new TreeMap<>(
        FlushStallShim.build(Files.createDirectories(directory), FlushStallShim.MAX_NODE_ID).getEnvironment());
    if (getOutput().isJson()) {
      getOutput().printLine(JsonMapper.shared().writeValueAsString(variables));
    } else {
      variables.forEach((name, value) -> getOutput().printLine(name + "=" + value));
    }
  }
}
