package io.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.AppendSession;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.TidemarkAdmin;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.AccessChange;
import io.tidemark.protocol.message.AccessRequest;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.protocol.model.SnapshotInfo;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.metrics.KafkaRefusal;
import io.tidemark.server.process.NodeProcess;
import io.tidemark.server.runtime.WarmUpControl;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Nodes in this process, each in a rack of its own, with real files and sockets. */
final class TestCluster implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final AtomicInteger LOG_COUNT = new AtomicInteger();

  private final Map<Integer, NodeConfig> configs = new TreeMap<>();
  private final Map<Integer, Map<String, String>> settingsByNodeId = new HashMap<>();
  private final Map<Integer, NodeProcess> processes = new HashMap<>();
  private final Map<Integer, KafkaListener> listeners = new HashMap<>();
  private final TidemarkClient client;
  private int formatVersion;

  TestCluster(Path directory, int nodeCount) throws IOException {
    this(directory, nodeCount, Map.of(), ClientOptions.builder().build());
  }

  TestCluster(Path directory, int nodeCount, Map<String, String> extraSettings, ClientOptions options)
      throws IOException {
    this(directory, nodeCount, extraSettings, options, FormatVersion.CURRENT);
  }

  TestCluster(Path directory, int nodeCount, Map<String, String> extraSettings, ClientOptions options,
      int formatVersion) throws IOException {
    this.formatVersion = formatVersion;
    int basePort = findFreePorts(2 * nodeCount);
    String nodes = IntStream.rangeClosed(1, nodeCount)
        .mapToObj(id -> id + "@rack-" + id + "@127.0.0.1:" + (basePort + 2 * id - 2)).collect(Collectors.joining(","));
    for (int id = 1; id <= nodeCount; id++) {
      Map<String, String> settings = new HashMap<>(Map.of("cluster-id", "test", "node-id", "" + id, "nodes", nodes,
          "kafka-address", "127.0.0.1:" + (basePort + 2 * id - 1), "data-directory", directory + "/data-" + id,
          "witness-directory", directory + "/witness", "disk-capacity", "8GiB", "event-loops", "2"));
      settings.putAll(extraSettings);
      settingsByNodeId.put(id, settings);
      configs.put(id, NodeConfig.parse(settings));
      NodeProcess.format(configs.get(id));
    }
    for (int id : configs.keySet()) {
      startNode(id);
    }
    client = TidemarkClient.connect(configs.values().stream().map(NodeConfig::listenAddress).toList(), options);
    waitUntil(() -> listeners.values().stream().allMatch(it -> it.cluster().listBrokers().size() == nodeCount));
  }

  static void waitUntil(BooleanSupplier condition) {
    repeatUntil(condition::getAsBoolean, Boolean::booleanValue);
  }

  /** Returns the first result of {@code attempt} that satisfies {@code condition}. */
  static <T> T repeatUntil(Supplier<T> attempt, Predicate<T> condition) {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    for (T result = attempt.get();; result = attempt.get()) {
      if (condition.test(result)) {
        return result;
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new AssertionError("the condition did not hold within " + TIMEOUT + "; the last result was " + result);
      }
      LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
    }
  }

  void startNode(int nodeId) throws IOException {
    NodeProcess process = NodeProcess.start(configs.get(nodeId), WarmUpControl.NONE, formatVersion);
    processes.put(nodeId, process);
    listeners.put(nodeId, KafkaListener.start(configs.get(nodeId), process.getNode()).orElseThrow());
  }

  void stopNode(int nodeId) {
    processes.remove(nodeId).close();
  }

  void restartNode(int nodeId, Map<String, String> changedSettings) throws IOException {
    stopNode(nodeId);
    settingsByNodeId.get(nodeId).putAll(changedSettings);
    configs.put(nodeId, NodeConfig.parse(settingsByNodeId.get(nodeId)));
    startNode(nodeId);
  }

  /** Restarts the node with the current format, which every later start has too. */
  void upgradeNode(int nodeId) throws IOException {
    formatVersion = FormatVersion.CURRENT;
    restartNode(nodeId, Map.of());
  }

  KafkaListener getListener(int nodeId) {
    return listeners.get(nodeId);
  }

  TidemarkClient getClient() {
    return client;
  }

  TidemarkAdmin getAdmin() {
    return client.getAdmin();
  }

  Address getKafkaAddress(int nodeId) {
    return configs.get(nodeId).getOwnNode().kafkaAddress().orElseThrow();
  }

  long countRefusals(KafkaRefusal kind) {
    return processes.values().stream()
        .mapToLong(process -> process.getNode().getSampler().sumMeters().getKafkaRefusalCount(kind)).sum();
  }

  /** Creates a log with {@code recordCount} records, each in a batch of its own, and returns its name. */
  String createLog(int recordCount, Map<String, String> settings) {
    String log = "log-" + LOG_COUNT.incrementAndGet();
    Map<String, String> allSettings = new HashMap<>(Map.of("max-bytes", "32MiB"));
    allSettings.putAll(settings);
    getAdmin().createLog(log, allSettings);
    appendRecords(log, recordCount);
    return log;
  }

  String createLog(int recordCount) {
    return createLog(recordCount, Map.of());
  }

  void appendRecords(String log, int recordCount) {
    try (AppendSession session = client.openSession(log)) {
      for (int index = 0; index < recordCount; index++) {
        session.append(null, ("record-" + index).getBytes(StandardCharsets.UTF_8)).join();
      }
    }
  }

  /** Moves the floor to {@code offset}, and returns the snapshot that covers it. */
  SnapshotInfo trimLog(String log, long offset) {
    SnapshotInfo snapshot = client.getSnapshots().publishSnapshot(log, offset, "default", new byte[]{1});
    waitUntil(() -> getAdmin().trimLog(log, offset).floorOffset() == offset);
    return snapshot;
  }

  void changeAccess(AccessChange change) {
    Response response = processes.get(1).getNode().getClient().callAnyNode(
        new AccessRequest.ChangeAccess(ThreadLocalRandom.current().nextLong() | 1, change), TIMEOUT).join();
    assertThat(response).isNotInstanceOf(Failure.class);
  }

  long getEndOffset(String log) {
    return getAdmin().getOffsets(log).endOffset();
  }

  int findLeader(String log) {
    return repeatUntil(() -> getAdmin().getLogStatus(log).leaderId(), processes::containsKey);
  }

  /** Repeats the transfer, which fails while the node catches up. */
  void moveLeader(String log, int nodeId) {
    waitUntil(() -> {
      try {
        getAdmin().transferLeadership(log, nodeId);
        return findLeader(log) == nodeId;
      } catch (TidemarkException _) {
        return false;
      }
    });
  }

  void moveLog(String log, List<Integer> voterIds) {
    client.getClusterAdmin().moveLog(log, voterIds);
    waitUntil(() -> client.getClusterAdmin().locateLog(log).replicas().stream().map(NodeInfo::nodeId).sorted().toList()
        .equals(voterIds));
  }

  int findCoordinator() {
    return repeatUntil(() -> processes.keySet().stream().filter(id -> listeners.get(id).cluster().isCoordinator())
        .findAny(), Optional::isPresent).orElseThrow();
  }

  WireClient connectTo(int nodeId) {
    return new WireClient(getKafkaAddress(nodeId));
  }

  WireClient connectToLeader(String log) {
    return connectTo(findLeader(log));
  }

  @Override
  public void close() {
    client.close();
    processes.values().forEach(NodeProcess::close);
  }

  /** Chooses below Linux's ephemeral range, so that no outgoing connection takes the port of a stopped node. */
  private static int findFreePorts(int count) {
    return repeatUntil(() -> ThreadLocalRandom.current().nextInt(29_000, 29_990),
        base -> IntStream.range(base, base + count).allMatch(TestCluster::isPortFree));
  }

  private static boolean isPortFree(int port) {
    try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
