package io.tidemark.examples;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.tidemark.bench.cluster.ClusterOptions;
import io.tidemark.bench.cluster.DirectoryTrees;
import io.tidemark.bench.cluster.LocalNode;
import io.tidemark.bench.fault.TemporaryCluster;
import io.tidemark.client.AppendSession;
import io.tidemark.client.LogReader;
import io.tidemark.client.LogStatus;
import io.tidemark.client.ReadOptions;
import io.tidemark.client.TidemarkAdmin;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.model.ReplicaStatus;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;

/** Three node processes and a client, shared by all tests. The property {@code tidemark.base-port} fixes the ports. */
final class TestCluster implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  private static final int CLUSTER_SIZE = 3;

  final TidemarkClient client;
  final TidemarkAdmin admin;
  final String bootstrap;
  final String httpUrl;

  private final TemporaryCluster cluster = new TemporaryCluster(Path.of("target"));
  private int logCount;

  /** Passes the cluster to the constructors of test classes. */
  static final class Resolver implements ParameterResolver {
    @Override
    public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
      return parameter.getParameter().getType() == TestCluster.class;
    }

    @Override
    public Object resolveParameter(ParameterContext parameter, ExtensionContext context) {
      return context.getRoot().getStore(ExtensionContext.Namespace.GLOBAL).computeIfAbsent(TestCluster.class);
    }
  }

  TestCluster() throws IOException {
    this(new ClusterOptions(CLUSTER_SIZE, CLUSTER_SIZE,
        Integer.getInteger("tidemark.base-port", TemporaryCluster.findFreeBasePort(CLUSTER_SIZE)), Map.of()));
  }

  /** Starts a cluster for one test. */
  TestCluster(int nodeCount, Map<String, String> settings) throws IOException {
    this(nodeCount, settings, 0);
  }

  /** Starts a cluster with read proxies for one test. */
  TestCluster(int nodeCount, Map<String, String> settings, int proxyCount) throws IOException {
    this(new ClusterOptions(nodeCount, CLUSTER_SIZE, TemporaryCluster.findFreeBasePort(nodeCount + proxyCount),
        settings).withReadProxyCount(proxyCount));
  }

  private TestCluster(ClusterOptions options) throws IOException {
    cluster.start(options, false, TIMEOUT);
    httpUrl = "http://" + cluster.getCluster().getNode(1).getStatus().httpAddress().orElseThrow() + "/api/v1";
    bootstrap = cluster.getCluster().getBootstrap();
    client = TidemarkClient.connect(bootstrap);
    admin = client.getAdmin();
  }

  String createLog() {
    return admin.createLog("log-" + ++logCount).name();
  }

  /** Returns the address of the first read proxy. */
  String getProxyAddress() throws IOException {
    return cluster.getCluster().getProxies().getFirst().loadConfig().address().toString();
  }

  void killNodes() throws IOException {
    for (LocalNode node : cluster.getCluster().getNodes()) {
      node.kill();
    }
  }

  /** Copies the data directories while all nodes are stopped. */
  void backUpDisks(Path backupDirectory) throws IOException {
    killNodes();
    for (LocalNode node : cluster.getCluster().getNodes()) {
      DirectoryTrees.copy(node.loadConfig().dataDirectory(), backupDirectory.resolve(node.getName()));
    }
    startNodes();
  }

  /** Replaces the data directories with those of {@link #backUpDisks}, in an outage of at least {@code duration}. */
  void restoreDisks(Path backupDirectory, Duration duration) throws IOException, InterruptedException {
    killNodes();
    for (LocalNode node : cluster.getCluster().getNodes()) {
      DirectoryTrees.delete(node.loadConfig().dataDirectory());
      DirectoryTrees.copy(backupDirectory.resolve(node.getName()), node.loadConfig().dataDirectory());
    }
    Thread.sleep(duration.toMillis());
    startNodes();
  }

  private void startNodes() throws IOException {
    for (LocalNode node : cluster.getCluster().getNodes()) {
      node.start(TIMEOUT);
    }
  }

  /** Prepares {@code tidemark} to run against this cluster. */
  ProcessBuilder createCommand(String... arguments) {
    var builder = new ProcessBuilder(System.getProperty("tidemark.home") + "/bin/tidemark");
    builder.command().addAll(List.of(arguments));
    builder.environment().putAll(Map.of("TIDEMARK_BOOTSTRAP", bootstrap, "TIDEMARK_AUTO_BUILD", "false"));
    return builder;
  }

  /** Runs {@code tidemark} against this cluster, and expects it to succeed. */
  void runCommand(String... arguments) throws IOException, InterruptedException {
    Process process = createCommand(arguments).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  /** Kills the log's leader, starts it again, and returns once all replicas are active. */
  void restartLeader(String logName) throws Exception {
    waitUntilActive(logName);
    LocalNode leader = cluster.getCluster().getNode(admin.getLogStatus(logName).leaderId());
    leader.kill();
    leader.start(TIMEOUT);
    waitUntilActive(logName);
  }

  /** Returns once every replica has applied the cut, because until then a follower serves the records below it. */
  void trimOnAllReplicas(String logName, long floorOffset) {
    assertThat(admin.trimLog(logName).floorOffset()).isEqualTo(floorOffset);
    assertThatNoException().isThrownBy(() -> waitUntil("all replicas have the floor " + floorOffset,
        () -> admin.getLogStatus(logName).replicas().stream()
            .allMatch(replica -> replica.status().filter(report -> report.floorOffset() == floorOffset).isPresent())));
  }

  void appendValues(String logName, List<String> values) {
    try (AppendSession session = client.openSession(logName)) {
      values.forEach(value -> session.append(null, value.getBytes(StandardCharsets.UTF_8)));
      session.flush();
    }
  }

  List<String> readValues(String logName, ReadOptions options) {
    List<String> values = new ArrayList<>();
    try (LogReader reader = client.openReader(logName, options)) {
      while (!reader.isAtEnd()) {
        reader.poll(TIMEOUT).forEach(record -> values.add(new String(record.value(), StandardCharsets.UTF_8)));
      }
    }
    return values;
  }

  /** Starts a packaged example as its documentation says. */
  Process startExample(Class<?> mainClass, String... arguments) throws IOException {
    List<String> command = new ArrayList<>(List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        "--enable-native-access=ALL-UNNAMED", "-XX:TieredStopAtLevel=1",
        "-Dorg.sqlite.tmpdir=" + cluster.getCluster().getDirectory(), "-cp", "target/tidemark-examples.jar",
        mainClass.getName(), bootstrap));
    command.addAll(List.of(arguments));
    return new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.appendTo(Path.of("target",
        mainClass.getSimpleName() + ".log").toFile())).start();
  }

  static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    long startNanos = System.nanoTime();
    while (!condition.call()) {
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).as("wait until " + description).isLessThan(TIMEOUT);
      Thread.sleep(5);
    }
  }

  @Override
  public void close() {
    client.close();
    cluster.close();
  }

  private void waitUntilActive(String logName) throws Exception {
    waitUntil("all replicas are active", () -> {
      LogStatus status = admin.getLogStatus(logName);
      return status.leaderId() != 0 && status.replicas().stream().allMatch(
          replica -> replica.status().filter(report -> report.state() == ReplicaStatus.State.ACTIVE).isPresent());
    });
  }
}
