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
import io.tidemark.cli.cluster.ProxyCommand;
import io.tidemark.cli.cluster.ServerCommand;
import io.tidemark.cli.security.AccessCommands;
import io.tidemark.cli.security.CertificateCommands;
import io.tidemark.cli.security.QuotaCommands;
import io.tidemark.cli.security.TokenCommands;
import io.tidemark.cli.stream.AppendCommand;
import io.tidemark.cli.stream.ArchiveCommands;
import io.tidemark.cli.stream.ReadCommand;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;

/** Builds only the commands that a command line names, because picocli inspects each one by reflection. */
final class CommandTree {
  static final List<Class<?>> TOP_LEVEL_COMMANDS = List.of(
      ClusterCommands.class,
      FormatCommand.class,
      ServerCommand.class,
      ProxyCommand.class,
      NodeCommands.class,
      LogCommands.class,
      AppendCommand.class,
      ReadCommand.class,
      SessionCommands.class,
      ConsumerCommands.class,
      SnapshotCommands.class,
      RetentionCommands.class, ArchiveCommands.class,
      AccessCommands.class, QuotaCommands.class,
      TokenCommands.class,
      CertificateCommands.class,
      BenchCommand.class,
      StallShimCommand.class,
      ScaleCommands.class,
      RetentionDayCommand.class,
      DemoCommand.class,
      CompletionCommand.class);

  private CommandTree() {}

  /**
   * Adds the command of {@code types} that the first of {@code words} names. If there is none, adds only the name and
   * description of each, for help and suggestions. A command that cannot run must have no options of its own.
   */
  static void addNamedCommands(CommandLine parent, List<Class<?>> types, List<String> words) {
    Optional<Class<?>> named =
        types.stream().filter(type -> !words.isEmpty() && getAnnotation(type).name().equals(words.getFirst()))
            .findAny();
    if (named.isEmpty()) {
      types.forEach(type -> addSummary(parent, getAnnotation(type)));
      return;
    }
    Command command = getAnnotation(named.get());
    if (command.subcommands().length == 0 || Callable.class.isAssignableFrom(named.get())) {
      parent.addSubcommand(named.get());
    } else {
      addNamedCommands(addSummary(parent, command), List.of(command.subcommands()), words.subList(1, words.size()));
    }
  }

  private static CommandLine addSummary(CommandLine parent, Command command) {
    CommandSpec spec = CommandSpec.create().name(command.name());
    spec.usageMessage().description(command.description()).footer(command.footer());
    var summary = new CommandLine(spec);
    parent.addSubcommand(summary);
    return summary;
  }

  private static Command getAnnotation(Class<?> type) {
    return Objects.requireNonNull(type.getAnnotation(Command.class));
  }
}
