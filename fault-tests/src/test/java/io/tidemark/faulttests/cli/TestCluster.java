package io.tidemark.faulttests.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.bench.cluster.ClusterOptions;
import io.tidemark.bench.cluster.LocalCluster;
import io.tidemark.bench.fault.TemporaryCluster;
import io.tidemark.client.AppendSession;
import io.tidemark.client.TidemarkClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;

/** Five nodes that {@code tidemark cluster start} started, shared by all tests of a run. */
final class TestCluster implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  private static final Path LAUNCHER = Path.of(System.getProperty("tidemark.home"), "bin", "tidemark");
  /** No process of these tests runs long enough for the optimizing compiler to pay off. */
  private static final Map<String, String> JVM_ENVIRONMENT =
      Map.of("TIDEMARK_JAVA_OPTIONS", "-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2",
          "AWS_EC2_METADATA_DISABLED", "true", "AWS_ACCESS_KEY_ID", MinioServer.ACCESS_KEY_ID, "AWS_SECRET_ACCESS_KEY",
          MinioServer.SECRET_ACCESS_KEY);

  private final Path rootDirectory = Files.createTempDirectory("tidemark-cli-test").toRealPath();
  private final Path clusterDirectory = rootDirectory.resolve("cluster");
  private final LocalCluster cluster;
  private final TidemarkClient client;

  /** Starts the cluster for the first test that takes it as a parameter, and destroys it after the last test. */
  static final class Resolver implements ParameterResolver {
    @Override
    public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
      return parameter.getParameter().getType() == TestCluster.class;
    }

    @Override
    public TestCluster resolveParameter(ParameterContext parameter, ExtensionContext context) {
      return context.getRoot().getStore(ExtensionContext.Namespace.GLOBAL).computeIfAbsent(TestCluster.class);
    }
  }

  private TestCluster() throws IOException {
    this("--base-port " + findBasePort());
  }

  /** Starts a cluster for one test class. {@code options} include the base port. */
  TestCluster(String options) throws IOException {
    this(options, "512MiB");
  }

  TestCluster(String options, String diskCapacity) throws IOException {
    runCommand("cluster start --json --disk-capacity " + diskCapacity + " --set event-loops=1 " + options,
        "--directory", clusterDirectory).expectSuccess();
    cluster = LocalCluster.open(clusterDirectory);
    cluster.getNodes().forEach(node -> node.setEnvironment(JVM_ENVIRONMENT));
    client = TidemarkClient.connect(cluster.getBootstrap());
  }

  LocalCluster getLocalCluster() {
    return cluster;
  }

  /** Returns a client for the steps that a test needs but does not examine. */
  TidemarkClient getClient() {
    return client;
  }

  /** Creates a log whose record at each offset is {@code record-OFFSET}. */
  void createLog(String logName, int recordCount) {
    client.getAdmin().createLog(logName);
    try (AppendSession session = client.openSession(logName)) {
      for (int offset = 0; offset < recordCount; offset++) {
        session.append(null, ("record-" + offset).getBytes(StandardCharsets.UTF_8));
      }
      session.flush();
    }
  }

  /** Runs a command without input. {@code words} is split at spaces; each further argument is passed whole. */
  CommandResult runCommand(String words, Object... arguments) throws IOException {
    return runCommand(new byte[0], words, arguments);
  }

  CommandResult runCommand(byte[] input, String words, Object... arguments) throws IOException {
    Path inputFile = Files.write(rootDirectory.resolve("input"), input);
    Path outputFile = rootDirectory.resolve("output");
    Path errorFile = rootDirectory.resolve("error");
    int exitStatus = awaitExit(buildProcess(words, arguments).redirectInput(inputFile.toFile())
        .redirectOutput(outputFile.toFile()).redirectError(errorFile.toFile()).start());
    return new CommandResult(exitStatus, Files.readAllBytes(outputFile), Files.readString(errorFile));
  }

  /** Starts a command whose streams are pipes. It is killed after {@link #TIMEOUT}, which ends any blocked read. */
  Process startCommand(String words) throws IOException {
    Process process = buildProcess(words).start();
    CompletableFuture.delayedExecutor(TIMEOUT.toSeconds(), TimeUnit.SECONDS).execute(process::destroyForcibly);
    return process;
  }

  /** Pipes a command that must succeed into {@code readerCommand}, and returns the short output of the latter. */
  String runPipeline(String words, String... readerCommand) throws IOException {
    List<Process> processes =
        ProcessBuilder.startPipeline(List.of(buildProcess(words), new ProcessBuilder(readerCommand)));
    assertThat(awaitExit(processes.getFirst())).isZero();
    return new String(processes.getLast().getInputStream().readAllBytes(), StandardCharsets.UTF_8);
  }

  static int awaitExit(Process process) {
    try {
      return process.onExit().orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS).join().exitValue();
    } finally {
      process.toHandle().destroyForcibly();
    }
  }

  @Override
  public void close() throws IOException {
    client.close();
    runCommand("cluster destroy --yes").expectSuccess();
    for (String name : List.of("input", "output", "error")) {
      Files.delete(rootDirectory.resolve(name));
    }
    Files.delete(rootDirectory);
  }

  ProcessBuilder buildProcess(String words, Object... arguments) {
    List<String> command = new ArrayList<>(List.of(LAUNCHER.toString()));
    command.addAll(List.of(words.split(" ")));
    Stream.of(arguments).map(Object::toString).forEach(command::add);
    var builder = new ProcessBuilder(command);
    builder.environment().remove("TIDEMARK_BOOTSTRAP");
    builder.environment().putAll(
        Map.of("TIDEMARK_CLUSTER", clusterDirectory.toString(), "TIDEMARK_AUTO_BUILD", "false", "LC_ALL", "C"));
    builder.environment().putAll(JVM_ENVIRONMENT);
    return builder;
  }

  static int findBasePort() {
    try {
      return TemporaryCluster.findFreeBasePort(ClusterOptions.DEFAULTS.nodeCount());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
