package io.tidemark.cli;

import io.tidemark.cli.command.BlockingStreams;
import io.tidemark.cli.command.FailureReporter;
import io.tidemark.cli.command.Output;
import io.tidemark.cli.command.Preloader;
import io.tidemark.cli.command.RootCommand;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import picocli.CommandLine;

/** The entry point of {@code bin/tidemark}. */
public final class Main {
  private static final Set<String> LOGGING_SUBCOMMANDS = Set.of("server", "proxy", "bench", "demo");
  private static final Set<String> CLIENT_SUBCOMMANDS = Set.of("node", "log", "append", "read", "consumer", "snapshot",
      "retention", "access", "token");
  private static final Set<String> OPTIONS_WITH_VALUES = Set.of("--timeout", "--cluster", "--bootstrap", "--tls-ca",
      "--tls-certificate", "--tls-key", "--token-file");

  private Main() {}

  public static void main(String[] arguments) throws InterruptedException {
    List<String> words = listWords(arguments);
    if ((words.isEmpty() || !LOGGING_SUBCOMMANDS.contains(words.getFirst()))
        && System.getenv("TIDEMARK_LOG_LEVEL") == null) {
      // Initializing Logback takes longer than most commands do.
      System.setProperty("slf4j.provider", "org.slf4j.helpers.NOP_FallbackServiceProvider");
      System.setProperty("slf4j.internal.verbosity", "WARN");
    }
    if (words.size() > 1 && CLIENT_SUBCOMMANDS.contains(words.getFirst())) {
      Preloader.startLoading(List.of(arguments));
    }
    // Options of these types have their own converters, and picocli would load the classes by reflection.
    System.setProperty("picocli.converters.excludes", "java.sql.*,java.time.*");
    // Unlike System.out, this stream reports a failed write.
    var output = new Output(BlockingStreams.createOutput(new FileOutputStream(FileDescriptor.out).getChannel()),
        System.err, hasJsonOption(arguments));
    int exitStatus = executeCommand(output, arguments);
    Preloader.awaitCompletion();
    System.exit(exitStatus);
  }

  /** Runs one command line and returns its exit status. */
  static int executeCommand(Output output, String... arguments) {
    if (arguments.length > 0 && arguments[0].equals("help")) {
      return executeCommand(output,
          Stream.concat(Arrays.stream(arguments).skip(1), Stream.of("--help")).toArray(String[]::new));
    }
    var commandLine = new CommandLine(new RootCommand(output));
    CommandTree.addNamedCommands(commandLine, CommandTree.TOP_LEVEL_COMMANDS, listWords(arguments));
    var reporter = new FailureReporter(output);
    return commandLine
        .setExpandAtFiles(false)
        .setHelpFactory(CommandHelp::new)
        .setUsageHelpWidth(100)
        .setUsageHelpLongOptionsMaxWidth(28)
        .setParameterExceptionHandler((failure, _) -> reporter.reportUsageError(failure))
        .setExecutionExceptionHandler((failure, _, _) -> reporter.reportFailure(failure))
        .execute(arguments);
  }

  /** Inspects the raw arguments, because a usage error can end parsing before it reaches the option. */
  static boolean hasJsonOption(String... arguments) {
    return Arrays.stream(arguments).takeWhile(argument -> !argument.equals("--"))
        .anyMatch(argument -> argument.equals("--json") || argument.equalsIgnoreCase("--json=true"));
  }

  /** Returns the arguments that are neither options nor the values of common options. Command names come first. */
  private static List<String> listWords(String[] arguments) {
    List<String> words = new ArrayList<>();
    for (int index = 0; index < arguments.length; index += OPTIONS_WITH_VALUES.contains(arguments[index]) ? 2 : 1) {
      if (!arguments[index].startsWith("-")) {
        words.add(arguments[index]);
      }
    }
    return words;
  }
}
