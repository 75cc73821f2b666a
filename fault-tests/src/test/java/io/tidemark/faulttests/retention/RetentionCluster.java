package io.tidemark.faulttests.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.bench.cluster.ClusterOptions;
import io.tidemark.bench.cluster.LocalCluster;
import io.tidemark.bench.cluster.LocalNode;
import io.tidemark.bench.fault.TemporaryCluster;
import io.tidemark.client.AppendSession;
import io.tidemark.client.LogReader;
import io.tidemark.client.LogRecord;
import io.tidemark.client.ReadOptions;
import io.tidemark.client.TidemarkAdmin;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Decision;
import io.tidemark.protocol.model.ReplicaStatus;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Five node processes and a client, with the steps that the retention tests share. */
final class RetentionCluster implements AutoCloseable {
  static final int RECORD_BYTES = 1000;
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  private static final int RECORDS_PER_FLUSH = 128;

  private final LocalCluster cluster;
  final TidemarkClient client;
  final TidemarkAdmin admin;

  /** Creates the cluster without starting its nodes. */
  RetentionCluster(Path directory, Map<String, String> settings) throws IOException {
    cluster = LocalCluster.create(directory, ClusterOptions.DEFAULTS.withSettings(settings)
        .withBasePort(Integer.getInteger("tidemark.basePort", TemporaryCluster.findFreeBasePort(5))));
    client = TidemarkClient.connect(cluster.getBootstrap());
    admin = client.getAdmin();
  }

  void startNodes() throws IOException {
    cluster.start(TIMEOUT);
  }

  List<LocalNode> getNodes() {
    return cluster.getNodes();
  }

  LocalNode getNode(int nodeId) {
    return cluster.getNode(nodeId);
  }

  LocalNode findLeader(String logName) throws Exception {
    waitUntil("log " + logName + " has a leader", () -> admin.getLogStatus(logName).confirmed());
    return getNode(admin.getLogStatus(logName).leaderId());
  }

  List<LocalNode> listFollowers(String logName) throws Exception {
    int leaderId = findLeader(logName).getNodeId();
    return getNodes().stream().filter(node -> node.getNodeId() != leaderId).toList();
  }

  Optional<ReplicaStatus> findReplicaStatus(String logName, LocalNode node) {
    return admin.getLogStatus(logName).replicas().stream()
        .filter(replica -> replica.node().nodeId() == node.getNodeId()).flatMap(replica -> replica.status().stream())
        .findAny();
  }

  void waitUntilActive(String logName, LocalNode node) throws Exception {
    long endOffset = admin.getOffsets(logName).endOffset();
    waitUntil("node " + node.getNodeId() + " is active at offset " + endOffset, () -> findReplicaStatus(logName, node)
        .filter(status -> status.state() == ReplicaStatus.State.ACTIVE && status.visibleOffset() >= endOffset)
        .isPresent());
  }

  /** Appends about {@code byteCount} bytes, and returns the end offset. Each value begins with its own offset. */
  long appendBytes(String logName, long byteCount) {
    long nextOffset = admin.getOffsets(logName).endOffset();
    try (AppendSession session = client.openSession(logName)) {
      for (long remaining = byteCount / RECORD_BYTES; remaining > 0;) {
        List<CompletableFuture<Long>> acknowledgements = new ArrayList<>();
        for (; remaining > 0 && acknowledgements.size() < RECORDS_PER_FLUSH; remaining--) {
          acknowledgements.add(session.append(null, ByteBuffer.allocate(RECORD_BYTES).putLong(nextOffset++).array()));
        }
        acknowledgements.forEach(CompletableFuture::join);
      }
    } catch (CompletionException e) {
      throw (TidemarkException) e.getCause();
    }
    return nextOffset;
  }

  /** Reads to the end of the log, checks every value against its offset, and returns the end offset. */
  long verifyRecords(String logName, ReadOptions options) {
    try (LogReader reader = client.openReader(logName, options.follow(false))) {
      while (!reader.isAtEnd()) {
        for (LogRecord record : reader.poll(TIMEOUT)) {
          assertThat(ByteBuffer.wrap(Objects.requireNonNull(record.value())).getLong()).isEqualTo(record.offset());
        }
      }
      return reader.getNextOffset();
    }
  }

  List<Decision> listDecisions(String logName, Decision.Type type) {
    return admin.listDecisions(logName).stream().filter(decision -> decision.type() == type).toList();
  }

  Path getBlobFile(String logName, LocalNode node, String blobName) throws IOException {
    return node.getStatus().dataDirectory().resolve("logs/" + admin.resolveLog(logName).logId() + "/blobs")
        .resolve(blobName + ".blob");
  }

  void deleteLogs() {
    for (Response.LogLocation log : admin.listLogs()) {
      admin.listConsumers(log.name()).forEach(consumer -> admin.unregisterConsumer(log.name(), consumer.name()));
      admin.deleteLog(log.name());
    }
  }

  static void waitUntil(String expectation, Callable<Boolean> condition) throws Exception {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.call()) {
      assertThat(System.nanoTime() - deadlineNanos).as("timeout while waiting until " + expectation).isNegative();
      Thread.sleep(50);
    }
  }

  static byte[] generateBytes(int byteCount) {
    byte[] bytes = new byte[byteCount];
    new SplittableRandom(byteCount).nextBytes(bytes);
    return bytes;
  }

  /** Keeps the nodes' logs in the build directory, for the analysis of a failure. */
  @Override
  public void close() throws IOException {
    client.close();
    Path logDirectory = Files
        .createDirectories(Path.of("target", "retention-node-logs", String.valueOf(ProcessHandle.current().pid())));
    for (LocalNode node : getNodes()) {
      Files.copy(node.getLogFile(), logDirectory.resolve("node-" + node.getNodeId() + ".log"),
          StandardCopyOption.REPLACE_EXISTING);
    }
    cluster.destroy();
  }
}
