package io.tidemark.cli;

import io.tidemark.cli.admin.ConsumerCommands;
import io.tidemark.cli.admin.LogCommands;
import io.tidemark.cli.admin.NodeCommands;
import io.tidemark.cli.admin.RetentionCommands;
import io.tidemark.cli.admin.SessionCommands;
import io.tidemark.cli.admin.SnapshotCommands;
import io.tidemark.cli.bench.BenchCommand;
import io.tidemark.cli.bench.DemoCommand;
import io.tidemark.cli.bench.RetentionDayCommand;
import io.tidemark.cli.bench.ScaleCommands;
import io.tidemark.cli.bench.StallShimCommand;
import io.tidemark.cli.cluster.ClusterCommands;
import io.tidemark.cli.cluster.FormatCommand;
import io.tidemark.cli.cluster.ServerCommand;
import io.tidemark.cli.security.AccessCommands;
import io.tidemark.cli.security.CertificateCommands;
import io.tidemark.cli.security.TokenCommands;
import io.tidemark.cli.stream.AppendCommand;
import io.tidemark.cli.stream.ReadCommand;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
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
final class RootCommand {
  static final List<Class<?>> SUBCOMMANDS = List.of(
      ClusterCommands.class,
      FormatCommand.class,
      ServerCommand.class,
      NodeCommands.class,
      LogCommands.class,
      AppendCommand.class,
      ReadCommand.class,
      SessionCommands.class,
      ConsumerCommands.class,
      SnapshotCommands.class,
      RetentionCommands.class,
      AccessCommands.class,
      TokenCommands.class,
      CertificateCommands.class,
      BenchCommand.class,
      StallShimCommand.class,
      ScaleCommands.class,
      RetentionDayCommand.class,
      DemoCommand.class,
      CompletionCommand.class);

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

  RootCommand(Output output) {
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
