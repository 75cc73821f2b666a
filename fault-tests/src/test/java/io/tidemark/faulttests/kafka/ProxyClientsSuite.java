package io.tidemark.faulttests.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.bench.cluster.ClusterOptions;
import io.tidemark.bench.cluster.LocalProxy;
import io.tidemark.bench.fault.TemporaryCluster;
import io.tidemark.client.AppendSession;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.model.Grant;
import io.tidemark.protocol.model.Right;
import io.tidemark.transport.tls.TlsContext;
import io.tidemark.transport.tls.TlsFiles;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Consumers on the host of a read proxy, under TLS. */
@Timeout(120)
class ProxyClientsSuite {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private static TemporaryCluster cluster;
  private static TidemarkClient client;
  private static TlsFiles adminFiles;
  private static LocalProxy proxy;

  private AppendSession session;
  private long nextOffset;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new TemporaryCluster(TemporaryCluster.getDefaultParentDirectory());
    cluster.start(new ClusterOptions(3, 3, TemporaryCluster.findFreeBasePort(4), Map.of("event-loops", "2"), true)
        .withReadProxyCount(1), false, TIMEOUT);
    proxy = cluster.getCluster().getProxies().getFirst();
    adminFiles = cluster.getCluster().findAdminFiles().orElseThrow();
    client = TidemarkClient.connect(cluster.getCluster().getBootstrap(),
        ClientOptions.builder().tls(TlsContext.loadForClient(adminFiles)).build());
  }

  @AfterAll
  static void stopCluster() {
    client.close();
    cluster.close();
  }

  @BeforeEach
  void awaitIdleProxy() throws IOException, InterruptedException {
    proxy.start(TIMEOUT);
    awaitReaderCount(0);
  }

  @ParameterizedTest
  @EnumSource(names = {"JAVA", "LIBRDKAFKA"})
  void readsFromTheProxyAndContinuesOnANodeWhenItIsKilled(StockClient stock) throws Exception {
    try (ClientProcess consumer = startConsumer(stock, "kill-" + stock)) {
      awaitReaderCount(1);
      appendAndExpectRecords(consumer, 2_000);
      consumer.sendLine(Long.toString(nextOffset));
      consumer.awaitLine("committed");
      awaitReaderCount(1);

      proxy.kill();

      appendAndExpectRecords(consumer, 10);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"JAVA", "LIBRDKAFKA"})
  void stopsReadingWhenItsRightIsRevoked(StockClient stock) throws Exception {
    String name = "revoke-" + stock;
    try (ClientProcess consumer = startConsumer(stock, name)) {
      awaitReaderCount(1);

      client.getAccess().removeGrant(new Grant(name, Right.READ, name));
      awaitReaderCount(0);
      session.append(null, new byte[1]).join();

      assertThat(consumer.awaitLine("error ")).containsIgnoringCase("authoriz");
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"DEBIAN_LIBRDKAFKA", "KAFKAJS"})
  void keepsAClientThatWouldNotLeaveAStoppedProxyOnTheNodes(StockClient stock) throws Exception {
    try (ClientProcess consumer = startConsumer(stock, "stay-" + stock)) {
      proxy.pause();
      appendAndExpectRecords(consumer, 10);
    } finally {
      proxy.resume();
    }
  }

  private ClientProcess startConsumer(StockClient stock, String name) throws Exception {
    client.getAdmin().createLog(name, Map.of("max-bytes", "64MiB"));
    client.getAccess().addGrant(new Grant(name, Right.READ, name));
    client.getAccess().addGrant(new Grant(name, Right.CHECKPOINT, name, name));
    session = client.openSession(name);
    ClientProcess consumer = stock.startConsumer(
        cluster.getCluster().getStatus().getFirst().kafkaAddress().orElseThrow().toString(), name, name,
        TlsClientsSuite.listTokenSettings(stock, adminFiles,
            client.getAccess().createToken(name, Optional.empty()).token()));
    appendAndExpectRecords(consumer, 1);
    return consumer;
  }

  private void appendAndExpectRecords(ClientProcess consumer, int recordCount) throws InterruptedException {
    for (int count = 0; count < recordCount; count++) {
      var _ = session.append(null, new byte[2_000]);
    }
    session.flush();
    for (int count = 0; count < recordCount; count++) {
      assertThat(consumer.awaitLine("record ")).startsWith("record " + nextOffset++ + " ");
    }
  }

  private static void awaitReaderCount(int expectedCount) throws InterruptedException {
    while (client.getClusterAdmin().listProxies().stream().noneMatch(info -> info.readerCount() == expectedCount)) {
      Thread.sleep(50);
    }
  }
}
