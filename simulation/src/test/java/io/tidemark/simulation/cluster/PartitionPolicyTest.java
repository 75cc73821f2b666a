package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.ConsumerInfo;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A change of a partitioned log that has reached only partition 0 limits the cuts of every partition. */
class PartitionPolicyTest extends RestoreScenario {
  private static final ConsumerCommand.RegisterConsumer REGISTRATION =
      new ConsumerCommand.RegisterConsumer("billing", 0, false, "", "");

  private Response.LogLocation first;
  private Response.LogLocation later;

  @BeforeEach
  void createPartitions() {
    startCluster(5, 5);
    awaitResult(cluster.client.getAsyncClient().createLog("orders",
        Map.of("snapshot-policy", "position", "max-bytes", "16MiB", "retain-bytes", "2MiB"), Optional.empty(), 2,
        TIMEOUT));
    List<Response.LogLocation> partitions =
        awaitResult(cluster.client.getAsyncClient().resolvePartitions("orders", TIMEOUT));
    first = partitions.getFirst();
    later = partitions.getLast();
    appendValue(later, "unread");
  }

  @Test
  void interruptedRegistrationHoldsTheFloorOfEveryPartition() {
    commitCommand(first, REGISTRATION);
    assertThat(trimPartition(later).limitedBy()).contains("'billing'", "has not reached this partition");
    assertThat(getFloorOffset(later)).isZero();

    commitCommand(later, REGISTRATION);
    commitCommand(later, new ConsumerCommand.Checkpoint("billing", ConsumerCommand.Checkpoint.ANY_EPOCH, 1));
    assertThat(trimPartition(later).floorOffset()).isOne();
  }

  @Test
  void retainBytesCutsOnlyAfterTheConsumerIsUnregistered() {
    commitCommand(first, REGISTRATION);
    appendMebibytes(6);
    assertThat(getFloorOffset(later)).isZero();

    commitCommand(first, new ConsumerCommand.UnregisterConsumer("billing"));
    cluster.runFor(Duration.ofSeconds(31));
    assertThat(getFloorOffset(later)).isPositive();
  }

  @Test
  void fullPartitionRecordsTheEvictionOfAnEvictableConsumer() {
    commitCommand(first, new ConsumerCommand.RegisterConsumer("billing", 0, true, "", ""));
    appendMebibytes(20);
    assertThat(((ConsumerResponse.ConsumerList) queryPartition(later, new Query.ListConsumers())).consumers())
        .extracting(ConsumerInfo::state).containsExactly(ConsumerInfo.State.EVICTED);
  }

  @Test
  void evictionReleasesAPartitionUntilTheNextRegistration() {
    commitCommand(first, REGISTRATION);
    commitCommand(later, new ConsumerCommand.EvictConsumer("billing", "test"));
    assertThat(trimPartition(later).floorOffset()).isOne();

    appendValue(later, "unread");
    commitCommand(first, new ConsumerCommand.EvictConsumer("billing", "test"));
    commitCommand(first, REGISTRATION);
    assertThat(trimPartition(later).floorOffset()).isOne();
  }

  @Test
  void interruptedUnregistrationHoldsTheFloorThroughAPowerLoss() {
    commitCommand(first, REGISTRATION);
    commitCommand(later, REGISTRATION);
    commitCommand(later, new ConsumerCommand.UnregisterConsumer("billing"));
    rebootAllHosts();
    assertThat(trimPartition(later).floorOffset()).isZero();
  }

  @Test
  void declarationHoldsPartitionZeroToo() {
    appendValue(first, "unread");
    commitCommand(first, new ConsumerCommand.DeclareConsumer("billing"));
    assertThat(List.of(first, later))
        .allSatisfy(partition -> assertThat(trimPartition(partition).floorOffset()).isZero());

    commitCommand(first, new ConsumerCommand.UnregisterConsumer("billing"));
    assertThat(List.of(first, later))
        .allSatisfy(partition -> assertThat(trimPartition(partition).floorOffset()).isOne());
    assertThatThrownBy(() -> commitCommand(later, new ConsumerCommand.DeclareConsumer("billing")))
        .hasMessageContaining("is not partition 0");
  }

  @Test
  void consumerOfPartitionZeroAloneHoldsNoOtherFloor() {
    commitCommand(first, REGISTRATION.withScopeOf(first.name()));
    assertThat(trimPartition(later).floorOffset()).isOne();
  }

  @Test
  void interruptedUpdateOfSettingsAppliesBeforeACut() {
    commitCommand(first, new PolicyCommand.UpdateSettings(Map.of("snapshot-kinds", "ledger")));
    assertThat(trimPartition(later).limitedBy()).contains("snapshot of kind 'ledger'");
  }

  private void appendMebibytes(int mebibyteCount) {
    for (int index = 0; index < 4 * mebibyteCount; index++) {
      appendValue(later, "x".repeat(1 << 18));
    }
    cluster.runFor(Duration.ofSeconds(5));
  }

  private Response.Trimmed trimPartition(Response.LogLocation partition) {
    return (Response.Trimmed) awaitResult(
        cluster.client.getAsyncClient().commitCommand(partition, new PolicyCommand.Trim(Long.MAX_VALUE), TIMEOUT));
  }

  private long getFloorOffset(Response.LogLocation partition) {
    return ((Response.Offsets) queryPartition(partition, new Query.GetOffsets())).floorOffset();
  }

  private Response queryPartition(Response.LogLocation partition, Query query) {
    return awaitResult(cluster.client.getAsyncClient().queryLog(partition, query, TIMEOUT));
  }
}
