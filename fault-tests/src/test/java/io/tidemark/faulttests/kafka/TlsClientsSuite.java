package io.tidemark.faulttests.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.bench.cluster.ClusterOptions;
import io.tidemark.bench.fault.TemporaryCluster;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.NewRecord;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.model.Grant;
import io.tidemark.protocol.model.Right;
import io.tidemark.transport.tls.TlsContext;
import io.tidemark.transport.tls.TlsFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.json.JsonMapper;

/** Each client writes with a token and reads with a certificate. */
@Timeout(300)
class TlsClientsSuite {
  private static final JsonMapper JSON = new JsonMapper();

  private static TemporaryCluster cluster;
  private static TidemarkClient client;
  private static TlsFiles adminFiles;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new TemporaryCluster(TemporaryCluster.getDefaultParentDirectory());
    cluster.start(new ClusterOptions(3, 3, TemporaryCluster.findFreeBasePort(3), Map.of("event-loops", "2"), true),
        false, Duration.ofSeconds(60));
    adminFiles = cluster.getCluster().findAdminFiles().orElseThrow();
    client = TidemarkClient.connect(cluster.getCluster().getBootstrap(),
        ClientOptions.builder().tls(TlsContext.loadForClient(adminFiles)).build());
  }

  @AfterAll
  static void stopCluster() {
    client.close();
    cluster.close();
  }

  @ParameterizedTest
  @EnumSource
  void authenticatesAndIsDeniedWithoutTheRight(StockClient stock, @TempDir Path directory) throws Exception {
    String name = stock.name();
    String bootstrap = cluster.getCluster().getStatus().getFirst().kafkaAddress().orElseThrow().toString();
    String record = RecordLines.formatRecord(NewRecord.of(null, new byte[]{1}));
    client.getAdmin().createLog(name, Map.of("max-bytes", "16MiB"));
    client.getAccess().addGrant(new Grant(name, Right.APPEND, name));
    String[] withToken =
        listTokenSettings(stock, adminFiles, client.getAccess().createToken(name, Optional.empty()).token());

    try (ClientProcess producer = stock.startProducer(bootstrap, name, withToken);
        ClientProcess denied = stock.startConsumer(bootstrap, name, name, withToken)) {
      producer.sendLine(record);
      assertThat(producer.awaitLine("acknowledged ")).isEqualTo("acknowledged 0 0");
      assertThat(denied.awaitLine("error ")).containsIgnoringCase("authoriz");
    }
    try (ClientProcess consumer =
        stock.startConsumer(bootstrap, name, name, listCertificateSettings(stock, directory))) {
      assertThat(consumer.awaitLine("record ")).isEqualTo("record 0 " + record);
    }
  }

  static String[] listTokenSettings(StockClient stock, TlsFiles adminFiles, String token) throws IOException {
    return switch (stock) {
      case JAVA -> new String[]{"security.protocol=SASL_SSL", "sasl.mechanism=PLAIN", "ssl.truststore.type=PEM",
          "ssl.truststore.location=" + adminFiles.caFile(), "sasl.jaas.config=org.apache.kafka.common.security.plain."
              + "PlainLoginModule required username=\"any\" password=\"" + token + "\";"};
      case LIBRDKAFKA, DEBIAN_LIBRDKAFKA -> new String[]{"security.protocol=SASL_SSL", "sasl.mechanism=PLAIN",
          "ssl.ca.location=" + adminFiles.caFile(), "sasl.username=any", "sasl.password=" + token};
      case KAFKAJS ->
          new String[]{"ssl=" + JSON.writeValueAsString(Map.of("ca", Files.readString(adminFiles.caFile()))),
              "sasl=" + JSON.writeValueAsString(Map.of("mechanism", "plain", "username", "any", "password", token))};
    };
  }

  private static String[] listCertificateSettings(StockClient stock, Path directory) throws IOException {
    Path keyFile = adminFiles.keyFile().orElseThrow();
    Path certificateFile = adminFiles.certificateFile().orElseThrow();
    String key = Files.readString(keyFile);
    String certificate = Files.readString(certificateFile);
    return switch (stock) {
      case JAVA -> new String[]{"security.protocol=SSL", "ssl.truststore.type=PEM",
          "ssl.truststore.location=" + adminFiles.caFile(), "ssl.keystore.type=PEM",
          "ssl.keystore.location=" + Files.writeString(directory.resolve("keystore.pem"), key + certificate)};
      case LIBRDKAFKA, DEBIAN_LIBRDKAFKA -> new String[]{"security.protocol=SSL",
          "ssl.ca.location=" + adminFiles.caFile(), "ssl.certificate.location=" + certificateFile,
          "ssl.key.location=" + keyFile};
      case KAFKAJS -> new String[]{"ssl=" + JSON.writeValueAsString(
          Map.of("ca", Files.readString(adminFiles.caFile()), "cert", certificate, "key", key))};
    };
  }
}
