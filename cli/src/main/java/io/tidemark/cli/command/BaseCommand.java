package io.tidemark.cli.command;

import io.tidemark.bench.cluster.LocalCluster;
import io.tidemark.protocol.Names;
import io.tidemark.transport.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** A command with access to the common options. It succeeds by returning and fails by throwing. */
public abstract class BaseCommand implements Callable<Integer> {
  @Spec
  private CommandSpec spec;

  @Override
  public final Integer call() throws IOException, InterruptedException {
    run();
    getOutput().flush();
    return 0;
  }

  /** Runs the command. {@link FailureReporter} turns an exception into a message and an exit status. */
  protected abstract void run() throws IOException, InterruptedException;

  protected final Output getOutput() {
    return getRoot().getOutput();
  }

  /** Returns the value of {@code --timeout}, or {@code defaultTimeout}. */
  protected final Duration getTimeout(Duration defaultTimeout) {
    return Objects.requireNonNullElse(getRoot().timeout, defaultTimeout);
  }

  /** Returns the directory in {@code --cluster}, or else in {@code TIDEMARK_CLUSTER}. */
  protected final Optional<Path> findClusterDirectory() {
    return Optional.ofNullable(getRoot().clusterDirectory).or(() -> readVariable("TIDEMARK_CLUSTER").map(Path::of));
  }

  /** Returns whether the command line, and not only the environment, selects a cluster. */
  protected final boolean hasClusterOption() {
    return getRoot().bootstrap != null || getRoot().clusterDirectory != null;
  }

  /** Returns the addresses of the selected cluster. Either option takes precedence over both variables. */
  protected final Optional<String> findBootstrap() throws IOException {
    RootCommand root = getRoot();
    boolean hasOption = hasClusterOption();
    Optional<String> bootstrap = hasOption ? Optional.ofNullable(root.bootstrap) : readVariable("TIDEMARK_BOOTSTRAP");
    Optional<Path> directory = hasOption ? Optional.ofNullable(root.clusterDirectory) : findClusterDirectory();
    if (bootstrap.isPresent() && directory.isPresent()) {
      throw createUsageError((hasOption ? "--cluster and --bootstrap" : "TIDEMARK_CLUSTER and TIDEMARK_BOOTSTRAP")
          + " are both set and may name different clusters; use one of them");
    }
    return directory.isPresent() ? Optional.of(LocalCluster.open(directory.get()).getBootstrap()) : bootstrap;
  }

  /** Returns the credentials for the cluster that {@link #findBootstrap} selects. */
  protected final Credentials loadCredentials() throws IOException {
    Optional<Path> directory = getRoot().bootstrap == null ? findClusterDirectory() : Optional.empty();
    return getRoot().credentials
        .loadCredentials(
            directory.isPresent() ? LocalCluster.open(directory.get()).findAdminFiles() : Optional.empty());
  }

  /** Returns an exception that ends the command with exit status 2. */
  protected final ParameterException createUsageError(String message) {
    return new ParameterException(spec.commandLine(), message);
  }

  /** Splits the values of a repeated {@code --set KEY=VALUE}. */
  protected final Map<String, String> parseAssignments(List<String> assignments) {
    Map<String, String> settings = new LinkedHashMap<>();
    for (String assignment : assignments) {
      String[] keyAndValue = assignment.split("=", 2);
      if (keyAndValue.length < 2) {
        throw createUsageError("--set " + Names.quote(assignment) + " is not of the form KEY=VALUE");
      }
      if (settings.put(keyAndValue[0].strip().toLowerCase(Locale.ROOT), keyAndValue[1].strip()) != null) {
        throw createUsageError(Names.quote(keyAndValue[0]) + " is set twice; remove one of the values");
      }
    }
    return settings;
  }

  private RootCommand getRoot() {
    return (RootCommand) spec.root().userObject();
  }

  static Optional<String> readVariable(String name) {
    return Optional.ofNullable(System.getenv(name)).filter(value -> !value.isBlank());
  }
}
