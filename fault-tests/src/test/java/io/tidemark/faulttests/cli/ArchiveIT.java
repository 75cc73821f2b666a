package io.tidemark.faulttests.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.tidemark.archive.ArchiveReader;
import io.tidemark.archive.ArchiveVerifier;
import io.tidemark.archive.store.ObjectStore;
import io.tidemark.archive.store.ObjectStores;
import io.tidemark.archive.store.S3Options;
import io.tidemark.client.AppendSession;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.LogRecord;
import io.tidemark.client.LogStatus;
import io.tidemark.client.Projection;
import io.tidemark.client.ProjectionOptions;
import io.tidemark.client.ProjectionRunner;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.Tokens;
import io.tidemark.transport.tls.TlsContext;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real processes with a directory or MinIO as their archive. */
@Tag("long")
class ArchiveIT {
  private static final String LOG_NAME = "orders";
  static final int RECORD_COUNT = 12_000;
  private static final int LOST_END_OFFSET = RECORD_COUNT + 200;
  static final String PADDING = " ".repeat(1000);

  @Test
  void outboxAndProjectionContinueExactlyOnceAfterAllDisksAreLost(@TempDir Path directory) throws IOException {
    String uri = directory.toUri().toString();
    String options = "--set archive-roots=" + uri + " --base-port " + TestCluster.findBasePort();
    String keptToken;
    String lostToken;
    try (var original = new TestCluster(options)) {
      fillLog(original, uri);
      assertThat(runProjection(original, "ledger").recordCount).isEqualTo(RECORD_COUNT);
      keptToken = original.runCommand("read orders --json --from", RECORD_COUNT - 1).expectObject()
          .path("position_token").asString();
      relayOutbox(original, RECORD_COUNT + 100);
      awaitArchive(original);
      original.getClient().getAdmin().updateSettings(LOG_NAME, Map.of("archive-interval", "1h", "max-bytes", "256MiB"));
      // With this budget, the next records complete no segment.
      waitUntil(() -> original.getClient().getAdmin().getSettings(LOG_NAME).budgetBytes() == 256 << 20);
      relayOutbox(original, LOST_END_OFFSET);
      lostToken = original.runCommand("read orders --json --from", LOST_END_OFFSET - 1).expectObject()
          .path("position_token").asString();
    }

    try (var restored = new TestCluster(options)) {
      var result = restored.runCommand("cluster restore --json --reason fire --set archive-interval=200ms --uri", uri)
          .expectObject();
      long endOffset = result.path("end_offset").asLong();
      assertThat(endOffset).isBetween(RECORD_COUNT + 100L, LOST_END_OFFSET - 1L);
      relayOutbox(restored, 3 * RECORD_COUNT);

      Counter ledger = runProjection(restored, "ledger");
      assertThat(List.of(ledger.restoredCount, ledger.recordCount)).containsExactly(RECORD_COUNT, 3 * RECORD_COUNT);
      assertThat(runProjection(restored, "ledger-v2").recordCount).isEqualTo(3 * RECORD_COUNT);
      restored.runCommand("read orders --json --from", LOST_END_OFFSET, "--position-token", lostToken)
          .expectError("HISTORY_DIVERGED");
      assertThat(restored.runCommand("read orders --json --limit 1 --from", RECORD_COUNT, "--position-token", keptToken)
          .expectObject().path("offset").asInt()).isEqualTo(RECORD_COUNT);
      assertThat(restored.runCommand("retention decisions orders --json").expectSuccess())
          .contains("at offset " + endOffset + ": fire");
      restored.runCommand("log restore orders --json --reason again --uri", uri).expectError("LOG_EXISTS");
      awaitArchive(restored);
      assertThat(restored.runCommand("archive verify --json --uri", uri).expectObjects())
          .extracting(report -> report.path("end_offset").asLong())
          .containsExactlyInAnyOrder(endOffset, result.path("next_offset").asLong() + 3L * RECORD_COUNT - endOffset);
    }
  }

  @Test
  void logInS3IsReadVerifiedAndRestoredToAnOffset(@TempDir Path directory) throws IOException {
    String uri = MinioServer.BUCKET_URI + "/site-a";
    try (var minio = new MinioServer(directory);
        var cluster = new TestCluster("--nodes 1 --racks 1 --base-port " + TestCluster.findBasePort()
            + " --set archive-roots=" + uri + " --set archive-endpoint=" + minio.getEndpoint()
            + " --set archive-access-key-id=" + MinioServer.ACCESS_KEY_ID + " --set archive-secret-access-key="
            + MinioServer.SECRET_ACCESS_KEY)) {
      waitUntil(minio::isReady);
      String archive = " --json --uri " + uri + " --endpoint " + minio.getEndpoint();
      fillLog(cluster, uri);

      assertThat(
          cluster.runCommand("read orders --json --from-time 1h --limit 1").expectObject().path("offset").asLong(-1))
          .isZero();
      assertThat(cluster.runCommand("archive read orders --from 777 --limit 1" + archive).expectObject().path("value")
          .asString()).isEqualTo(777 + PADDING);
      cluster.getClient().getAdmin().deleteLog(LOG_NAME);
      long endOffset =
          cluster.runCommand("log restore orders --reason test --to 5000" + archive).expectObject().path("end_offset")
              .asLong();
      assertThat(endOffset).isBetween(4000L, 5000L);
      cluster.getLocalCluster().getNode(1).kill();
      cluster.getLocalCluster().getNode(1).start(TestCluster.TIMEOUT);
      relayOutbox(cluster, RECORD_COUNT);
      assertThat(runProjection(cluster, "ledger").recordCount).isEqualTo(RECORD_COUNT);
      awaitArchive(cluster);
      assertThat(cluster.runCommand("archive verify" + archive).expectObjects()).hasSize(2);
    }
  }

  @Test
  void partitionedLogIsRestoredWithItsGrantsAndDecisionPages(@TempDir Path directory) throws IOException {
    String uri = directory.toUri().toString();
    String options =
        "--tls --nodes 1 --racks 1 --set archive-roots=" + uri + " --base-port " + TestCluster.findBasePort();
    List<String> records;
    try (var original = new TestCluster(options); var stores = new ObjectStores(new S3Options("", "", "", ""))) {
      original.runCommand("log create orders --partitions 2 --set archive-interval=200ms --set archive-uri=" + uri)
          .expectSuccess();
      original.runCommand("a=1\nb=2\nc=3\nd=4\ne=5\n".getBytes(UTF_8), "append orders --key-separator =")
          .expectSuccess();
      records = original.runCommand("read orders").expectSuccess().lines().toList();
      try (var client = TidemarkClient.connect(original.getLocalCluster().getBootstrap(),
          ClientOptions.builder()
              .tls(TlsContext.loadForClient(original.getLocalCluster().findAdminFiles().orElseThrow())).build())) {
        for (int count = 10; count < 80; count++) {
          client.getAdmin().updateSettings(LOG_NAME, Map.of("snapshots-per-kind", Integer.toString(count)));
        }
      }
      var reader = new ArchiveReader(stores.openStore(uri));
      waitUntil(() -> reader.listManifests("orders:0").stream()
          .anyMatch(manifest -> ArchiveVerifier.verifyInstance(reader, manifest).decisionCount() == 70));
      original.runCommand("access grant auditor read *").expectSuccess();
      waitUntil(() -> Stream.of("orders:0", "orders:1")
          .allMatch(
              name -> reader.listManifests(name).stream().anyMatch(manifest -> !manifest.access().grants().isEmpty())));
    }

    try (var restored = new TestCluster(options)) {
      restored.runCommand("log restore orders --json --reason fire --set max-bytes=1TiB --uri", uri)
          .expectError("DISK_FULL", "LIMIT_EXCEEDED");
      assertThat(restored.runCommand("access list --json").expectObjects()).isEmpty();
      try (Stream<Path> paths = Files.walk(directory)) {
        assertThat(paths).noneMatch(path -> path.getParent().endsWith("restores"));
      }
      assertThat(restored.runCommand("log restore orders --json --reason fire --uri", uri).expectObjects()).hasSize(2);

      assertThat(restored.runCommand("read orders").expectSuccess().lines()).hasSize(5).hasSameElementsAs(records);
      assertThat(restored.runCommand("access list --json").expectObject().path("log_pattern").asString())
          .isEqualTo(LOG_NAME);
      assertThat(restored.runCommand("retention export orders:0").expectObjects()).hasSize(72);
    }
  }

  @Test
  void tokensSurviveARestoreAndARetiredClustersObjectsExpire(@TempDir Path directory) throws IOException {
    String uri = directory.toUri().toString();
    String options =
        "--tls --nodes 1 --racks 1 --set archive-roots=" + uri + " --base-port " + TestCluster.findBasePort();
    String token;
    try (var original = new TestCluster(options); var stores = new ObjectStores(new S3Options("", "", "", ""))) {
      original.runCommand("log create orders --set archive-interval=100ms --set segment-bytes=64KiB --set "
          + "snapshot-policy=position --set archive-uri=" + uri).expectSuccess();
      original.runCommand((PADDING + "\n").repeat(500).getBytes(UTF_8), "append orders").expectSuccess();
      original.runCommand("access grant auditor read orders").expectSuccess();
      String revokedId = original.runCommand("token create auditor --json").expectObject().path("token_id").asString();
      original.runCommand("token revoke", revokedId).expectSuccess();
      token = original.runCommand("token create auditor --json").expectObject().path("token").asString();
      var reader = new ArchiveReader(stores.openStore(uri));
      waitUntil(
          () -> reader.listManifests(LOG_NAME).stream().anyMatch(manifest -> manifest.getRange().endOffset() == 500
              && manifest.access().tokens().stream().anyMatch(kept -> kept.hash().equals(Tokens.computeHash(token)))));
    }

    try (var restored = new TestCluster(options); var stores = new ObjectStores(new S3Options("", "", "", ""))) {
      String instance = restored.runCommand("cluster restore --json --reason fire --uri", uri).expectObject()
          .path("instance").asString();
      assertThat(restored.runCommand("token list --json").expectObject().path("token_id").asString())
          .isEqualTo(Tokens.getTokenId(Tokens.computeHash(token)));

      File sourceEntries = directory.resolve(LOG_NAME).resolve(instance).resolve("entries").toFile();
      int objectCount = sourceEntries.list().length;
      restored.runCommand("retention trim orders --to 400").expectSuccess();
      var reader = new ArchiveReader(stores.openStore(uri));
      waitUntil(() -> reader.listManifests(LOG_NAME).stream().anyMatch(manifest -> manifest.floorOffset() == 400));
      assertThat(sourceEntries.list()).hasSize(objectCount);
      String successorId = reader.listManifests(LOG_NAME).stream().filter(manifest -> manifest.floorOffset() == 400)
          .findAny().orElseThrow().keys().instance();
      String retireCommand = "archive retire " + instance.replaceFirst("-\\d+-\\d+$", "") + " --json --uri " + uri;
      restored.runCommand("archive retire other --json --uri", uri, "--successor", successorId)
          .expectError("UNKNOWN_LOG");
      assertThat(restored.runCommand(retireCommand).parseLines().getLast().path("message").asString())
          .contains("--successor");
      restored.runCommand(retireCommand, "--successor", "other").expectError("INVALID_ARGUMENT");
      restored.runCommand(retireCommand, "--successor", successorId).expectSuccess();
      restored.runCommand("x\n".getBytes(UTF_8), "append orders").expectSuccess();

      waitUntil(() -> sourceEntries.list().length < objectCount);
      assertThat(restored.runCommand("archive verify --json --uri", uri).expectObjects()).hasSize(1);
      assertThat(restored.runCommand("read orders --json").expectObjects()).hasSize(101);
    }
  }

  @Test
  void clusterRestoreSkipsADeletedLogWhoseLastRecordsAreArchived(@TempDir Path directory) throws IOException {
    String uri = directory.toUri().toString();
    try (var cluster = new TestCluster(
        "--nodes 1 --racks 1 --set archive-roots=" + uri + " --base-port " + TestCluster.findBasePort())) {
      cluster.getClient().getAdmin().createLog(LOG_NAME, Map.of("archive-uri", uri, "archive-interval", "1h"));
      cluster.runCommand("log create events --partitions 2 --set archive-uri=" + uri).expectSuccess();
      relayOutbox(cluster, 10);
      cluster.getClient().getAdmin().deleteLog(LOG_NAME);
      cluster.getClient().getAdmin().deleteLog("events");

      assertThat(cluster.runCommand("cluster restore --json --reason test --uri", uri).expectObjects()).hasSize(2)
          .allMatch(result -> result.path("deleted").asBoolean());
      assertThat(cluster.getClient().getAdmin().listLogs()).isEmpty();
      cluster.runCommand("log restore orders --reason mistake --uri", uri).expectSuccess();
      relayOutbox(cluster, 20);
      assertThat(runProjection(cluster, "ledger").recordCount).isEqualTo(20);
    }
  }

  @Test
  void restoredSiteReusesNoOffsetOfADeletedLogAndAsksWhetherADrillIsMeant(@TempDir Path directory) throws IOException {
    String uri = directory.toUri().toString();
    String options = "--nodes 1 --racks 1 --set archive-roots=" + uri + " --base-port " + TestCluster.findBasePort();
    String restoreCommand = "cluster restore --json --reason test --allow-missing --uri " + uri;
    try (var original = new TestCluster(options)) {
      for (String name : List.of(LOG_NAME, "deleted", "detached")) {
        original.getClient().getAdmin().createLog(name, Map.of("archive-uri", uri, "archive-interval", "100ms"));
        original.runCommand("a\nb\n".getBytes(UTF_8), "append " + name).expectSuccess();
        awaitArchive(original, name);
      }
      original.getClient().getAdmin().updateSettings("detached", Map.of("archive-uri", ""));
      original.getClient().getAdmin().deleteLog("deleted");
      try (var stores = new ObjectStores(new S3Options("", "", "", ""))) {
        var reader = new ArchiveReader(stores.openStore(uri));
        waitUntil(() -> reader.isClosed(reader.selectManifest("detached", "")));
      }
    }
    String instance;
    String drillId;
    try (var drill = new TestCluster(options)) {
      drillId = drill.getClient().getAdmin().describeCluster().clusterId();
      instance = drill.runCommand(restoreCommand).expectObjects().getLast().path("instance").asString();
      drill.runCommand("test\n".getBytes(UTF_8), "append orders").expectSuccess();
      awaitArchive(drill);
    }

    try (var restored = new TestCluster(options)) {
      assertThat(restored.runCommand(restoreCommand).parseLines().getLast().path("message").asString())
          .contains("--instance", instance);
      restored.runCommand(restoreCommand, "--instance", instance.replaceFirst("-\\d+-\\d+$", "")).expectSuccess();

      assertThat(restored.getClient().getAdmin().listLogs()).hasSize(1);
      assertThat(restored.runCommand("read orders --json").expectObjects()).hasSize(2);
      assertThat(restored.getClient().getAdmin().createLog("deleted").firstOffset()).isEqualTo(2);
      assertThat(restored.getClient().getAdmin().createLog("detached").firstOffset()).isGreaterThan(1L << 40);
    }
    try (var successor = new TestCluster(options)) {
      successor.runCommand(restoreCommand, "--instance", drillId).expectSuccess();

      assertThat(successor.getClient().getAdmin().createLog("deleted").firstOffset()).isEqualTo(2);
    }
  }

  @Test
  void retireRefusesAnInstanceThatNoExistingLogContinuesFromItsEnd(@TempDir Path directory) throws IOException {
    String uri = directory.toUri().toString();
    try (var cluster = new TestCluster(
        "--nodes 1 --racks 1 --set archive-roots=" + uri + " --base-port " + TestCluster.findBasePort())) {
      cluster.getClient().getAdmin().createLog(LOG_NAME, Map.of("archive-uri", uri, "archive-interval", "100ms"));
      relayOutbox(cluster, 5);
      relayOutbox(cluster, 10);
      cluster.getClient().getAdmin().deleteLog(LOG_NAME);
      String instance = cluster.runCommand("log restore orders --json --reason drill --uri", uri).expectObject()
          .path("instance").asString();
      String clusterId = instance.replaceFirst("-\\d+-\\d+$", "");
      String retireCommand = "archive retire " + clusterId + " --json --uri " + uri + " --successor " + clusterId;
      cluster.getClient().getAdmin().deleteLog(LOG_NAME);
      cluster.runCommand(retireCommand).expectError("INVALID_ARGUMENT");

      cluster.runCommand("log restore orders --reason drill --to 5 --uri", uri, "--instance", instance).expectSuccess();
      relayOutbox(cluster, 6);
      awaitArchive(cluster);
      assertThat(cluster.runCommand(retireCommand).expectError("INVALID_ARGUMENT").path("message").asString())
          .contains(instance, "end offset 10", "--force");
      assertThat(cluster.runCommand("archive read orders --json --uri", uri, "--instance", instance).expectObjects())
          .hasSize(10);

      assertThat(cluster.runCommand(retireCommand, "--force").expectObject().path("instance").asString())
          .isEqualTo(instance);
    }
  }

  @Test
  void directoryKeepsTheContractOfAStore(@TempDir Path directory) {
    try (var stores = new ObjectStores(new S3Options("", "", "", ""))) {
      checkContract(stores.openStore(directory.toUri().toString()));
    }
  }

  @Test
  void s3KeepsTheContractOfAStoreAndItsErrorsHoldNoCredentials(@TempDir Path directory) throws IOException {
    try (var minio = new MinioServer(directory);
        var stores = new ObjectStores(
            new S3Options(minio.getEndpoint(), "", MinioServer.ACCESS_KEY_ID, MinioServer.SECRET_ACCESS_KEY));
        var refused =
            new ObjectStores(new S3Options(minio.getEndpoint(), "", MinioServer.ACCESS_KEY_ID, "wrong-secret"))) {
      waitUntil(minio::isReady);
      checkContract(stores.openStore(MinioServer.BUCKET_URI));
      assertThatThrownBy(() -> refused.openStore(MinioServer.BUCKET_URI).readObject("log/a", 0, 1).join())
          .hasMessageContaining("HTTP 403").hasMessageNotContainingAny(MinioServer.ACCESS_KEY_ID, "wrong-secret");
    }
  }

  @Test
  void s3RequestsUseNoneOfTheNewerChecksums() throws IOException {
    Set<String> headerNames = ConcurrentHashMap.newKeySet();
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", exchange -> {
      exchange.getRequestHeaders().keySet().forEach(name -> headerNames.add(name.toLowerCase(Locale.ROOT)));
      exchange.getRequestBody().readAllBytes();
      exchange.sendResponseHeaders(200, -1);
      exchange.close();
    });
    server.start();
    try (var stores =
        new ObjectStores(new S3Options("http://127.0.0.1:" + server.getAddress().getPort(), "", "id", "secret"))) {
      ObjectStore store = stores.openStore(MinioServer.BUCKET_URI);
      store.putObject("key", List.of(new byte[10])).thenCompose(_ -> store.deleteObject("key")).join();
    } finally {
      server.stop(0);
    }

    assertThat(headerNames).contains("content-md5")
        .noneMatch(name -> name.contains("checksum") || name.contains("trailer"));
  }

  private static void checkContract(ObjectStore store) {
    for (String name : List.of("c", "a", "b")) {
      store.putObject("log/" + name, List.of(new byte[]{1, 2}, new byte[]{3})).join();
    }
    store.putObject("log/empty", List.of(new byte[0])).join();
    store.deleteObject("log/b").thenCompose(_ -> store.deleteObject("log/b")).join();

    assertThat(store.readObject("log/a", 1, 10).join()).containsExactly(2, 3);
    assertThat(store.readObject("log/a", 1, 1).join()).containsExactly(2);
    assertThat(store.readObject("log/empty", 0, 10).join()).isEmpty();
    assertThat(store.listNames("", "", 10).join()).containsExactly("log");
    assertThat(store.listNames("log/", "a", 1).join()).containsExactly("c");
    assertThat(store.listNames("other/", "", 1).join()).isEmpty();
    assertThatThrownBy(() -> store.readObject("log/b", 0, 1).join()).hasMessageEndingWith("/log/b is missing");
    assertThatThrownBy(() -> store.readObject("log/../log/a", 0, 1).join()).hasMessageContaining("leaves the archive");
  }

  /** Appends three times the log's budget. */
  static void fillLog(TestCluster cluster, String uri) {
    cluster.getClient().getAdmin().createLog(LOG_NAME,
        Map.of("archive-uri", uri, "archive-interval", "200ms", "max-bytes", "4MiB"));
    relayOutbox(cluster, RECORD_COUNT);
    awaitArchive(cluster);
    assertThat(cluster.getClient().getAdmin().getLogStatus(LOG_NAME).getLocalFloorOffset())
        .isGreaterThan(RECORD_COUNT / 2);
  }

  /** Sends the rows of an outbox that the log lacks. The value of each row is its number. */
  private static void relayOutbox(TestCluster cluster, int rowCount) {
    try (AppendSession session = cluster.getClient().openSession(LOG_NAME, "outbox")) {
      for (long number = session.getLastNumber() + 1; number < rowCount; number++) {
        session.append(number, null, (number + PADDING).getBytes(UTF_8));
      }
      session.flush();
    }
  }

  private static Counter runProjection(TestCluster cluster, String name) {
    Counter counter = new Counter();
    new ProjectionRunner(cluster.getClient(), ProjectionOptions.of(LOG_NAME, name, name), counter).runToEnd();
    return counter;
  }

  private static void awaitArchive(TestCluster cluster) {
    awaitArchive(cluster, LOG_NAME);
  }

  static void awaitArchive(TestCluster cluster, String logName) {
    waitUntil(() -> {
      LogStatus status = cluster.getClient().getAdmin().getLogStatus(logName);
      return status.findArchivedOffset().equals(Optional.of(status.commitOffset()));
    });
  }

  static void waitUntil(BooleanSupplier condition) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(TestCluster.TIMEOUT);
      LockSupport.parkNanos(20_000_000);
    }
  }

  /** Fails unless it gets each row once and in order. */
  private static final class Counter implements Projection {
    private int recordCount;
    private int restoredCount;

    @Override
    public void applyRecord(LogRecord record) {
      assertThat(new String(record.value(), UTF_8)).isEqualTo(recordCount++ + PADDING);
    }

    @Override
    public void writeSnapshot(OutputStream output) throws IOException {
      output.write(Integer.toString(recordCount).getBytes(UTF_8));
    }

    @Override
    public void restoreSnapshot(long offset, InputStream input) throws IOException {
      recordCount = Integer.parseInt(new String(input.readAllBytes(), UTF_8));
      restoredCount = recordCount;
    }
  }
}
