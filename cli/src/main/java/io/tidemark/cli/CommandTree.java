package io.tidemark.cli;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;

/** Builds only the commands that a command line names, because picocli inspects each one by reflection. */
final class CommandTree {
  private CommandTree() {}

  /**
   * Adds the command of {@code types} that the first of {@code words} names. If there is none, adds only the name and
   * description of each, for help and suggestions. A command with subcommands must have no options of its own.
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
    if (command.subcommands().length == 0) {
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
