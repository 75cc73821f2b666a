package io.tidemark.faulttests.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ConsumerRegistration;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

@ExtendWith(TestCluster.Resolver.class)
@Tag("long")
class RetentionCommandsTest {
  private final TestCluster cluster;

  @TempDir
  Path directory;

  RetentionCommandsTest(TestCluster cluster) {
    this.cluster = cluster;
  }

  @Test
  void readBelowTheFloorNamesASnapshotThatCanBeFetched() throws IOException {
    cluster.createLog("ledger", 100);
    assertThat(trimLog("ledger")).isZero();
    assertThat(cluster.runCommand("retention explain ledger").expectSuccess())
        .contains("(none published)", "To allow cuts at all, publish a snapshot").doesNotContain("To release");
    assertThat(cluster.getClient().getAdmin().explainRetention("ledger").holders().getFirst().lagMillis())
        .as("the age of the first record").isLessThan(600_000);
    byte[] state = new byte[3_000_000];
    new SplittableRandom(1).nextBytes(state);
    Path stateFile = Files.write(directory.resolve("state"), state);
    JsonNode published =
        cluster.runCommand("snapshot publish ledger --offset 57 --json --file", stateFile).expectObject();

    assertThat(trimLog("ledger")).isEqualTo(57);

    JsonNode error = cluster.runCommand("read ledger --from 56 --json").expectError("BELOW_FLOOR");
    assertThat(error.get("floor_offset").asLong()).isEqualTo(57);
    assertThat(error.get("snapshot_offset").asLong()).isEqualTo(57);
    assertThat(error.get("snapshot_id")).isEqualTo(published.get("snapshot_id"));
    Path fetchedFile = directory.resolve("fetched");
    cluster.runCommand("snapshot fetch ledger", error.get("snapshot_id"), "--output", fetchedFile).expectSuccess();
    assertThat(fetchedFile).hasBinaryContent(state);
  }

  @Test
  void checkpointAfterARewindNeedsTheTokenOfANewReadOrForce() throws IOException {
    cluster.createLog("rewound", 100);
    cluster.getClient().getAdmin().registerConsumer("rewound", ConsumerRegistration.fromOffset("indexer", 99));
    String staleToken =
        cluster.runCommand("read rewound --consumer indexer --json").expectObject().get("position_token").asString();
    cluster.getClient().getAdmin().rewindConsumer("rewound", "indexer", 0);

    cluster.runCommand("consumer checkpoint rewound indexer 100 --json").expectError("CONSUMER_FENCED");
    cluster.runCommand("consumer checkpoint rewound indexer 100 --json --position-token", staleToken)
        .expectError("CONSUMER_FENCED");
    Path tokenFile = directory.resolve("position");
    cluster.runCommand("read rewound --consumer indexer --limit 10 --position-token-output", tokenFile).expectSuccess();
    cluster.runCommand("consumer checkpoint rewound indexer 10 --position-token", Files.readString(tokenFile))
        .expectSuccess();
    cluster.runCommand("consumer checkpoint rewound indexer 100 --force").expectSuccess();
  }

  @Test
  void rewindAndExplainNameTheCommandThatResumesKafkaCommits() throws IOException {
    cluster.createLog("suspended", 10);
    cluster.getClient().getAdmin().registerConsumer("suspended", ConsumerRegistration.fromOffset("indexer", 5));
    String command = "consumer resume suspended indexer";
    assertThat(cluster.runCommand("consumer rewind suspended indexer 0").expectSuccess()).contains(command);
    assertThat(cluster.runCommand("retention explain suspended").expectSuccess()).contains(command);
    assertThat(cluster.runCommand("consumer list suspended").expectSuccess()).contains("awaits resume");

    assertThat(cluster.runCommand(command + " --json").expectObject().get("kafka_suspension").isNull()).isTrue();
    assertThat(cluster.runCommand("retention explain suspended").expectSuccess()).doesNotContain(command);
    cluster.runCommand("consumer resume suspended absent --json").expectError("UNKNOWN_CONSUMER");
  }

  @Test
  void consumerHoldsTheFloorUntilAnAuditedEviction() throws IOException {
    cluster.createLog("search", 100);
    cluster.getClient().getAdmin().registerConsumer("search", ConsumerRegistration.fromOffset("indexer", 10));
    cluster.runCommand("snapshot publish search --offset 80 --uri s3://snapshots/search/80").expectSuccess();
    cluster.runCommand("consumer checkpoint search indexer 20").expectSuccess();
    cluster.runCommand("consumer evict search indexer --dry-run").expectSuccess();
    assertThat(trimLog("search")).isEqualTo(20);
    assertThat(cluster.runCommand("retention explain search").expectSuccess())
        .contains("tidemark consumer evict search indexer");

    cluster.runCommand("consumer evict search indexer --reason", "rebuilt from the snapshot").expectSuccess();
    assertThat(trimLog("search")).isEqualTo(80);

    JsonNode error = cluster.runCommand("read search --consumer indexer --json").expectError("CONSUMER_EVICTED");
    assertThat(error.get("snapshot_offset").asLong()).isEqualTo(80);
    assertThat(cluster.runCommand("retention why search --offset 5").expectSuccess()).contains("indexer at offset 20");
    CommandResult export = cluster.runCommand("retention export search");
    assertThat(export.expectObjects()).filteredOn(decision -> decision.get("type").asString().equals("eviction"))
        .extracting(decision -> decision.get("reason").asString()).containsExactly("rebuilt from the snapshot");
    cluster.runCommand("retention verify", Files.write(directory.resolve("export"), export.standardOutput()))
        .expectSuccess();
  }

  @Test
  void logIsDeletedOnlyWithoutConsumers() throws IOException {
    cluster.createLog("obsolete", 1);
    cluster.getClient().getAdmin().registerConsumer("obsolete", ConsumerRegistration.fromFloor("exporter"));
    cluster.runCommand("log delete obsolete --json").expectError("LOG_IN_USE");

    cluster.runCommand("consumer unregister obsolete exporter").expectSuccess();
    cluster.runCommand("log delete obsolete").expectSuccess();

    assertThat(cluster.runCommand("log list").expectSuccess()).doesNotContain("obsolete");
  }

  private long trimLog(String logName) throws IOException {
    return cluster.runCommand("retention trim --json", logName).expectObject().get("floor_offset").asLong();
  }
}
