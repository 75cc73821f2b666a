package io.tidemark.cli;

import io.tidemark.api.JsonObject;
import io.tidemark.cli.command.BaseCommand;
import io.tidemark.cli.command.RootCommand;
import picocli.AutoComplete;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** {@code tidemark completion}. */
@Command(name = "completion", description = "Print the completion script for bash.",
    footer = "%nTo use it in this shell: source <(tidemark completion)")
final class CompletionCommand extends BaseCommand {
  @Override
  protected void run() {
    var root = new CommandLine(new RootCommand(getOutput()));
    CommandTree.TOP_LEVEL_COMMANDS.forEach(root::addSubcommand);
    String script = AutoComplete.bash("tidemark", root);
    getOutput().printResult(new JsonObject().put("script", script), script);
  }
}
