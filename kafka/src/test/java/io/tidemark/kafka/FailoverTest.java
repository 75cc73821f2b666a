package io.tidemark.kafka;

import static io.tidemark.kafka.Requests.LATEST;
import static io.tidemark.kafka.Requests.allocateProducerId;
import static io.tidemark.kafka.Requests.commitOffset;
import static io.tidemark.kafka.Requests.createBatch;
import static io.tidemark.kafka.Requests.createFetch;
import static io.tidemark.kafka.Requests.fetchCommitted;
import static io.tidemark.kafka.Requests.fetchRecords;
import static io.tidemark.kafka.Requests.findOffset;
import static io.tidemark.kafka.Requests.getPartition;
import static io.tidemark.kafka.Requests.joinGroup;
import static io.tidemark.kafka.Requests.listOffsetsOf;
import static io.tidemark.kafka.Requests.produceBatch;
import static io.tidemark.kafka.TestCluster.repeatUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class FailoverTest {
  private static final List<Integer> NODE_IDS = List.of(1, 2, 3);

  @Test
  void keepsSessionsAndCheckpointsThroughAnOutage(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = new TestCluster(directory, NODE_IDS.size())) {
      String log = cluster.createLog(0);
      Set<Long> producerIds = allocateIdOnEachNode(cluster);
      long producerId = producerIds.iterator().next();
      assertThat(produceToLeader(cluster, log, createBatch(producerId, 0, 0, "a"))).isZero();
      JoinGroupResponseData member;
      try (WireClient client = cluster.connectTo(cluster.findCoordinator())) {
        member = joinGroup(client, "group", log);
        assertThat(commitOffset(client, "group", member, log, 1)).isEqualTo(Errors.NONE);
      }
      checkLeaveAtOtherNode(cluster, member);
      int leaderId = cluster.findLeader(log);
      List<Integer> followerIds = NODE_IDS.stream().filter(id -> id != leaderId).toList();
      checkFollower(cluster, log, leaderId, followerIds.getFirst());

      try (WireClient client = cluster.connectTo(leaderId)) {
        assertThat(findOffset(client, log, LATEST).offset()).isEqualTo(1);
        followerIds.forEach(cluster::stopNode);
        assertThat(findOffset(client, log, LATEST).errorCode()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
        assertThat(produceBatch(client, log, createBatch(producerId, 0, 1, "b")).errorCode())
            .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
        assertThat(fetchRecords(client, log, 1).errorCode()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
      }
      cluster.stopNode(leaderId);
      for (int nodeId : NODE_IDS) {
        cluster.startNode(nodeId);
      }

      assertThat(produceToLeader(cluster, log, createBatch(producerId, 0, 0, "a"))).isZero();
      assertThat(produceToLeader(cluster, log, createBatch(producerId, 0, 1, "b"))).isEqualTo(1);
      assertThat(allocateIdOnEachNode(cluster)).doesNotContainAnyElementsOf(producerIds);
      try (WireClient client = cluster.connectTo(cluster.findCoordinator())) {
        assertThat(commitOffset(client, "group", member, log, 2)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
        assertThat(fetchCommitted(client, "group", log).committedOffset()).isEqualTo(1);
      }
    }
  }

  /** A base offset lies outside the batch's own checksum, so no client could notice this damage. */
  @Test
  void neverServesABatchWhoseStoredBaseOffsetIsDamaged(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 1, Map.of("tail-cache-bytes", "64KiB"),
        ClientOptions.builder().build()); WireClient client = cluster.connectTo(1)) {
      // The control has its own log, because a node would serve a repeated read from memory.
      String intactLog = cluster.createLog(0);
      produceBeyondTailCache(client, intactLog, "intact");
      assertThat(listOffsetsOf(fetchRecords(client, intactLog, 0))).startsWith(0L);
      String log = cluster.createLog(0);
      MemoryRecords batch = produceBeyondTailCache(client, log, "marker");

      damageBaseOffset(directory.resolve("data-1"), Utils.toArray(batch.buffer()));
      var partition = fetchRecords(client, log, 0);
      assertThat(partition.errorCode()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
      assertThat(listOffsetsOf(partition)).isEmpty();
    }
  }

  /** Returns the first batch, which holds {@code value}. */
  private static MemoryRecords produceBeyondTailCache(WireClient client, String log, String value) throws IOException {
    long producerId = allocateProducerId(client);
    MemoryRecords batch = createBatch(producerId, 0, 0, value);
    produceBatch(client, log, batch);
    for (int sequence = 1; sequence <= 3; sequence++) {
      produceBatch(client, log, createBatch(producerId, 0, sequence, "x".repeat(100_000)));
    }
    return batch;
  }

  /** kafkajs does not survive an error of the whole response. */
  private static void checkLeaveAtOtherNode(TestCluster cluster, JoinGroupResponseData member) throws IOException {
    try (WireClient client = cluster.connectTo(cluster.findCoordinator() % NODE_IDS.size() + 1)) {
      LeaveGroupResponseData response = client.call(new LeaveGroupRequestData().setGroupId("other")
          .setMembers(List.of(new LeaveGroupRequestData.MemberIdentity().setMemberId(member.memberId()))));
      assertThat(response.errorCode()).isZero();
      assertThat(response.members().getFirst().errorCode()).isNotZero();
    }
  }

  private static void checkFollower(TestCluster cluster, String log, int leaderId, int followerId) throws IOException {
    try (WireClient leader = cluster.connectTo(leaderId); WireClient follower = cluster.connectTo(followerId)) {
      Requests.identifyAsJavaClient(follower);
      Requests.identifyAsJavaClient(leader);
      try (WireClient unnamed = cluster.connectTo(leaderId)) {
        FetchResponseData idle = unnamed.call(createFetch(log, 1, 500).setRackId("rack-" + followerId));
        assertThat(getPartition(idle).preferredReadReplica()).isEqualTo(-1);
      }
      FetchResponseData redirect = leader.call(createFetch(log, 1, 20_000).setRackId("rack-" + followerId));
      assertThat(getPartition(redirect).preferredReadReplica()).isEqualTo(followerId);
      FetchResponseData served = follower.call(createFetch(log, 0, 20_000).setRackId("rack-" + followerId));
      assertThat(listOffsetsOf(getPartition(served))).containsExactly(0L);
      assertThat(getPartition(follower.<FetchResponseData>call(createFetch(log, 5, 10))).errorCode())
          .isEqualTo(Errors.OFFSET_NOT_AVAILABLE.code());
      assertThat(produceBatch(follower, log, createBatch(allocateProducerId(follower), 0, 0, "a")).errorCode())
          .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
    }
  }

  private static Set<Long> allocateIdOnEachNode(TestCluster cluster) throws IOException {
    Set<Long> producerIds = new HashSet<>();
    for (int nodeId : NODE_IDS) {
      try (WireClient client = cluster.connectTo(nodeId)) {
        producerIds.add(allocateProducerId(client));
      }
    }
    assertThat(producerIds).hasSameSizeAs(NODE_IDS);
    return producerIds;
  }

  private static long produceToLeader(TestCluster cluster, String log, MemoryRecords batch) {
    return repeatUntil(() -> {
      try (WireClient client = cluster.connectToLeader(log)) {
        return produceBatch(client, log, batch);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }, response -> !(Errors.forCode(response.errorCode()).exception() instanceof RetriableException)).baseOffset();
  }

  private static void damageBaseOffset(Path dataDirectory, byte[] batch) throws IOException {
    int damagedCount = 0;
    try (Stream<Path> paths = Files.walk(dataDirectory)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        int position = Files.readString(file, StandardCharsets.ISO_8859_1)
            .indexOf(new String(batch, StandardCharsets.ISO_8859_1));
        if (position >= 0) {
          try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.write(ByteBuffer.allocate(Long.BYTES).putLong(0, 2), position);
            channel.force(false);
          }
          damagedCount++;
        }
      }
    }
    assertThat(damagedCount).isEqualTo(1);
  }
}
