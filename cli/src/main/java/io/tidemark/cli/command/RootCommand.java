package io.tidemark.cli.command;

import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The options that every command accepts, before or after its name. */
@Command(name = "tidemark", versionProvider = RootCommand.VersionProvider.class, synopsisSubcommandLabel = "COMMAND",
    description = "A durable replicated log that deletes old entries only when that is provably safe.",
    footer = "%nExit status: 0 success, 1 failure, 2 usage error.")
public final class RootCommand {
  private final Output output;

  @Option(names = "--json", scope = ScopeType.INHERIT, description = "Print one JSON object per line.")
  boolean json;

  @Option(names = "--timeout", scope = ScopeType.INHERIT, paramLabel = "DURATION",
      converter = Converters.TimeoutConverter.class,
      description = "How long to wait for each operation, such as 5s.")
  @Nullable
  Duration timeout;

  @Option(names = "--cluster", scope = ScopeType.INHERIT, paramLabel = "DIRECTORY",
      description = "Use the local cluster in this directory. Default: $TIDEMARK_CLUSTER.")
  @Nullable
  Path clusterDirectory;

  @Option(names = "--bootstrap", scope = ScopeType.INHERIT, paramLabel = "HOST:PORT,...",
      description = "Use the cluster of these nodes. Default: $TIDEMARK_BOOTSTRAP.")
  @Nullable
  String bootstrap;

  @Mixin
  final CredentialOptions credentials = new CredentialOptions();

  @Option(names = {"-h", "--help"}, scope = ScopeType.INHERIT, usageHelp = true, description = "Print this help.")
  boolean helpRequested;

  @Option(names = "--version", versionHelp = true, description = "Print the version.")
  boolean versionRequested;

  public RootCommand(Output output) {
    this.output = output;
  }

  Output getOutput() {
    return output;
  }

  static final class VersionProvider implements IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[]{"tidemark " + RootCommand.class.getPackage().getImplementationVersion()};
    }
  }
}
