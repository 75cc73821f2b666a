package io.tidemark.kafka;

import static io.tidemark.kafka.Requests.createBatch;
import static io.tidemark.kafka.Requests.produceBatch;
import static io.tidemark.kafka.TestCluster.repeatUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientOptions;
import io.tidemark.protocol.FormatVersion;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

@ExtendWith(SharedCluster.class)
class DeadLetterTest {
  private TestCluster cluster;
  private String log;
  private WireClient client;

  @BeforeEach
  void createLog(TestCluster sharedCluster) {
    cluster = sharedCluster;
    log = cluster.createLog(0);
    client = cluster.connectTo(1);
  }

  @AfterEach
  void disconnect() throws IOException {
    client.close();
  }

  @Test
  void storesTheDeadLettersOfConnectAlsoAfterARefusedOne() {
    cluster.getAdmin().updateSettings(log, Map.of("max-record-bytes", "1KiB"));
    client.setClientId("connector-dlq-producer-exporter-0");

    expectError(createBatch(-1, -1, -1, "a"), Errors.NONE, null);
    expectError(createBatch(-1, -1, -1, "x".repeat(2_000)), Errors.MESSAGE_TOO_LARGE, "");
    expectError(createBatch(-1, -1, -1, "b"), Errors.NONE, null);
    assertThat(cluster.getEndOffset(log)).isEqualTo(2);
  }

  @Test
  void storesDeadLettersUnderAnyClientIdInAQueueThatConnectHasCreated() {
    log += "-dead-letters";
    var topic = new CreateTopicsRequestData.CreatableTopic().setName(log).setNumPartitions(1)
        .setReplicationFactor((short) -1);
    topic.configs().add(new CreateTopicsRequestData.CreatableTopicConfig().setName("max-bytes").setValue("1MiB"));
    CreateTopicsRequestData request = new CreateTopicsRequestData();
    request.topics().add(topic);
    client.setClientId("connector-dlq-adminclient-");
    client.call(request);
    client.setClientId("exports");

    repeatUntil(() -> Requests.produceBatch(client, log, createBatch(-1, -1, -1, "a")).errorCode(),
        errorCode -> errorCode == Errors.NONE.code());
    assertThat(cluster.getEndOffset(log)).isOne();
  }

  @Test
  void storesDeadLettersUnderAnyClientIdInAnExistingLogThatConnectHasDeclared() throws IOException {
    reconnect();
    Requests.identifyAsJavaClient(client);
    client.setClientId("exports");
    expectError(createBatch(-1, -1, -1, "a"), Errors.INVALID_RECORD, "not idempotent");

    prepareDeadLetterQueue("connector-dlq-adminclient-exporter-0");

    expectError(createBatch(-1, -1, -1, "a"), Errors.NONE, null);
    assertThat(cluster.getEndOffset(log)).isOne();
    reconnect();
    expectError(createBatch(-1, -1, -1, "b"), Errors.INVALID_RECORD, "not idempotent");
  }

  /** A known issue: no request of the worker differs from those of a tool and a producer without idempotence. */
  @Test
  void expectedToFailStoresDeadLettersIfTheAdminClientHasAnotherIdToo() throws IOException {
    reconnect();
    Requests.identifyAsJavaClient(client);
    client.setClientId("exports");

    prepareDeadLetterQueue("exports");

    expectError(createBatch(-1, -1, -1, "a"), Errors.INVALID_RECORD, "not idempotent");
  }

  /** A known issue: Connect names its queue only when the task starts, and only format 4 makes it do so. */
  @Test
  @Tag("long")
  void expectedToFailStoresTheDeadLettersOfATaskThatStartedBeforeFormat4(@TempDir Path directory) throws IOException {
    try (var upgraded = new TestCluster(directory, 1, Map.of(), ClientOptions.DEFAULTS, FormatVersion.V3)) {
      cluster = upgraded;
      log = upgraded.createLog(0);
      prepareDeadLetterQueue("connector-dlq-adminclient-exporter-0");
      upgraded.upgradeNode(1);
      TestCluster.waitUntil(() -> upgraded.getListener(1).cluster().getClusterFormat() == FormatVersion.CURRENT);
      upgraded.appendRecords(log, 1);
      reconnect();
      Requests.identifyAsJavaClient(client);
      client.setClientId("exports");

      expectError(createBatch(-1, -1, -1, "a"), Errors.INVALID_RECORD, "not idempotent");
      prepareDeadLetterQueue("connector-dlq-adminclient-exporter-0");
      expectError(createBatch(-1, -1, -1, "a"), Errors.NONE, null);
    }
  }

  /** Connect creates the queue unless it is listed, by default with three replicas. */
  private void prepareDeadLetterQueue(String adminClientId) throws IOException {
    try (WireClient admin = cluster.connectTo(1)) {
      admin.setClientId(adminClientId);
      if (admin.<MetadataResponseData>call(new MetadataRequestData().setTopics(null)).topics().find(log) == null) {
        CreateTopicsRequestData request = new CreateTopicsRequestData();
        request.topics().add(new CreateTopicsRequestData.CreatableTopic().setName(log).setNumPartitions(1)
            .setReplicationFactor((short) 3));
        assertThat(admin.<CreateTopicsResponseData>call(request).topics().find(log).errorCode())
            .isEqualTo(Errors.TOPIC_ALREADY_EXISTS.code());
      }
    }
  }

  private void reconnect() throws IOException {
    client.close();
    client = cluster.connectTo(1);
  }

  private void expectError(MemoryRecords batch, Errors expected, @Nullable String expectedText) {
    var response = produceBatch(client, log, batch);
    assertThat(Errors.forCode(response.errorCode())).as(response.errorMessage()).isEqualTo(expected);
    if (expectedText != null) {
      assertThat(response.errorMessage()).contains(expectedText);
    }
  }
}
