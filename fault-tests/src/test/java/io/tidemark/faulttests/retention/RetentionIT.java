package io.tidemark.faulttests.retention;

import static io.tidemark.faulttests.retention.RetentionCluster.TIMEOUT;
import static io.tidemark.faulttests.retention.RetentionCluster.generateBytes;
import static io.tidemark.faulttests.retention.RetentionCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidemark.bench.cluster.DirectoryTrees;
import io.tidemark.bench.cluster.LocalNode;
import io.tidemark.client.AppendSession;
import io.tidemark.client.BelowFloorException;
import io.tidemark.client.ConsumerEvictedException;
import io.tidemark.client.ConsumerRegistration;
import io.tidemark.client.LogConsumer;
import io.tidemark.client.LogRecord;
import io.tidemark.client.ReadOptions;
import io.tidemark.client.SnapshotClient;
import io.tidemark.client.TidemarkAdmin;
import io.tidemark.client.TidemarkException;
import io.tidemark.core.retention.BlobNames;
import io.tidemark.core.retention.DecisionLog;
import io.tidemark.core.space.SpaceDivision;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.model.Decision;
import io.tidemark.protocol.model.DecisionChain;
import io.tidemark.protocol.model.MissingRange;
import io.tidemark.protocol.model.RetentionExplanation;
import io.tidemark.protocol.model.SnapshotInfo;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The retention guarantees through the client, on nodes with a capacity of 64 MiB. */
@Timeout(180)
@Tag("long")
class RetentionIT {
  private static final int MIB = 1 << 20;
  private static final long DISK_BYTES = 64 * MIB;
  private static final Map<String, String> SMALL_LOG = Map.of("max-bytes", "4MiB", "snapshot-policy", "position");

  private static RetentionCluster cluster;
  private static TidemarkAdmin admin;
  private static SnapshotClient snapshots;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new RetentionCluster(directory.resolve("cluster"), Map.of("disk-capacity", Long.toString(DISK_BYTES)));
    cluster.startNodes();
    admin = cluster.admin;
    snapshots = cluster.client.getSnapshots();
  }

  @AfterEach
  void deleteLogs() throws IOException {
    cluster.startNodes();
    cluster.deleteLogs();
  }

  @AfterAll
  static void destroyCluster() throws IOException {
    cluster.close();
  }

  @Test
  void laggingConsumerSurvivesAndDeadOneIsEvictedWithoutRefusal() {
    admin.createLog("orders", SMALL_LOG);
    admin.registerConsumer("orders", ConsumerRegistration.fromOffset("indexer", 0).withEvictable(true));
    long endOffset = cluster.appendBytes("orders", 4 * MIB * 81 / 100);
    assertThat(cluster.verifyRecords("orders", ReadOptions.fromCheckpoint("indexer"))).isEqualTo(endOffset);
    assertThat(admin.listDecisions("orders")).isEmpty();

    cluster.appendBytes("orders", 8 * MIB);
    Decision eviction = cluster.listDecisions("orders", Decision.Type.EVICTION).getFirst();
    assertThat(cluster.listDecisions("orders", Decision.Type.REFUSAL_START)).isEmpty();
    MissingRange range = catchThrowableOfType(ConsumerEvictedException.class,
        () -> cluster.client.openConsumer("orders", "indexer")).getMissingRange();
    assertThat(range.decisionId()).isEqualTo(eviction.decisionId());
    assertThat(range.fromOffset()).isZero();
    assertThat(range.snapshot().orElseThrow().offset()).isEqualTo(range.floorOffset()).isPositive();

    admin.registerConsumer("orders", ConsumerRegistration.fromFloor("indexer"));
    assertThat(cluster.verifyRecords("orders", ReadOptions.fromCheckpoint("indexer"))).isGreaterThan(endOffset);
  }

  /** On the disks of the main job, six hours of records are 81%. */
  @Test
  void lagOfSixHoursSurvivesWithDefaultSettingsBeforeTheFirstSnapshot(@TempDir Path directory) throws IOException {
    // A node reserves 6 MiB of the shared cluster's 64 MiB, which would be a tenth of the disk.
    long diskBytes = 256 * MIB;
    try (var large = new RetentionCluster(directory.resolve("c"), Map.of("disk-capacity", Long.toString(diskBytes)))) {
      large.startNodes();
      large.admin.createLog("orders");
      large.admin.registerConsumer("orders",
          ConsumerRegistration.fromOffset("indexer", 0).withEvictable(true).withSnapshotKind("index"));

      long endOffset = large.appendBytes("orders", diskBytes * 81 / 100);
      assertThat(large.verifyRecords("orders", ReadOptions.fromCheckpoint("indexer"))).isEqualTo(endOffset);
      assertThat(large.admin.listDecisions("orders")).isEmpty();
      large.client.getSnapshots().publishSnapshot("orders", endOffset, "index",
          RetentionCluster.generateBytes(8 * MIB));
    }
  }

  @Test
  void protectedConsumerStopsOnlyItsOwnLogUntilOperatorEvictsIt() throws Exception {
    admin.createLog("payments", SMALL_LOG);
    admin.createLog("other", SMALL_LOG);
    admin.registerConsumer("payments", ConsumerRegistration.fromOffset("audit", 0).withOwner("compliance"));
    TidemarkException refusal = catchThrowableOfType(TidemarkException.class,
        () -> cluster.appendBytes("payments", 5 * MIB));
    assertThat(refusal.getCode()).isEqualTo(ErrorCode.DISK_FULL);
    assertThat(refusal).hasMessageContainingAll("'audit'", "compliance", "consumer evict payments audit");
    cluster.appendBytes("other", 5 * MIB);

    cluster.findLeader("payments").kill();
    RetentionExplanation explanation = admin.explainRetention("payments");
    assertThat(explanation.refusingAppends()).isTrue();
    assertThat(explanation.holders()).singleElement().satisfies(holder -> {
      assertThat(holder.owner()).isEqualTo("compliance");
      assertThat(holder.pinnedBytes()).isBetween(3L * MIB, 4L * MIB);
    });
    assertThat(admin.previewEviction("payments", "audit").releasedBytes()).isGreaterThan(3 * MIB);
    assertThat(admin.getOffsets("payments").floorOffset()).isZero();

    admin.evictConsumer("payments", "audit", "replaced");
    long endOffset = cluster.appendBytes("payments", MIB);
    assertThat(admin.listDecisions("payments")).extracting(Decision::type).containsSubsequence(
        Decision.Type.REFUSAL_START, Decision.Type.EVICTION, Decision.Type.FLOOR_ADVANCE, Decision.Type.REFUSAL_END);
    admin.registerConsumer("payments", ConsumerRegistration.fromFloor("audit"));
    assertThat(cluster.verifyRecords("payments", ReadOptions.fromCheckpoint("audit"))).isEqualTo(endOffset);
  }

  @Test
  void rewindAndReopeningFenceTheRunningInstanceAcrossLeaderChange() throws Exception {
    admin.createLog("audit", SMALL_LOG);
    long endOffset = cluster.appendBytes("audit", MIB);
    admin.registerConsumer("audit", ConsumerRegistration.fromOffset("reader", 0));
    try (LogConsumer first = cluster.client.openConsumer("audit", "reader")) {
      checkpointAtEnd(first, endOffset);
      admin.rewindConsumer("audit", "reader", 500);
      cluster.findLeader("audit").kill();
      assertFails(ErrorCode.CONSUMER_FENCED, () -> first.checkpoint(endOffset));
    }
    assertThat(admin.trimLog("audit").floorOffset()).isEqualTo(500);
    assertFails(ErrorCode.BELOW_FLOOR, () -> admin.rewindConsumer("audit", "reader", 499));
    assertFails(ErrorCode.INVALID_ARGUMENT, () -> admin.rewindConsumer("audit", "reader", 501));

    try (LogConsumer second = cluster.client.openConsumer("audit", "reader")) {
      assertThat(second.poll(TIMEOUT).iterator().next().offset()).isEqualTo(500);
      try (LogConsumer third = cluster.client.openConsumer("audit", "reader")) {
        assertFails(ErrorCode.CONSUMER_FENCED, () -> second.checkpoint(501));
        assertThat(admin.listConsumers("audit").getFirst().checkpointOffset()).isEqualTo(500);
        checkpointAtEnd(third, endOffset);
      }
    }
    assertThat(admin.trimLog("audit").floorOffset()).isEqualTo(endOffset);
  }

  @Test
  void replicaBelowFloorRecoversUnderLoadWithEveryDecision() throws Exception {
    admin.createLog("events", SMALL_LOG);
    cluster.appendBytes("events", MIB);
    LocalNode absent = cluster.listFollowers("events").getFirst();
    absent.kill();
    cluster.appendBytes("events", 16 * MIB);
    assertThat(admin.findDecision("events", 2000).orElseThrow().replicasLeftBehind()).contains(absent.getNodeId());

    AtomicBoolean recovered = new AtomicBoolean();
    CompletableFuture<Void> load = CompletableFuture.runAsync(() -> {
      while (!recovered.get()) {
        cluster.appendBytes("events", MIB);
      }
    });
    try {
      absent.start(TIMEOUT);
      cluster.waitUntilActive("events", absent);
    } finally {
      recovered.set(true);
      load.join();
    }

    List<Decision> chain = admin.listDecisions("events");
    assertThat(chain).hasSizeGreaterThan(2 * DecisionLog.DECISIONS_PER_PAGE);
    assertThat(DecisionChain.findDefect(chain)).isEmpty();
    long floorOffset = admin.getOffsets("events").floorOffset();
    for (long offset : List.of(0L, floorOffset / 3, floorOffset - 1)) {
      Decision cut = admin.findDecision("events", offset).orElseThrow();
      assertThat(offset).isBetween(cut.previousFloorOffset(), cut.floorOffset() - 1);
    }
    Path page = cluster.getBlobFile("events", absent, BlobNames.formatPageName(1));
    waitUntil(page + " exists", () -> Files.exists(page));
  }

  @Test
  void storedSnapshotIsRepairedOntoEmptyAndDamagedDisksAndOldOnesAreRemoved() throws Exception {
    admin.createLog("ledger", Map.of("snapshots-per-kind", "1"));
    long endOffset = cluster.appendBytes("ledger", MIB);
    assertThat(admin.trimLog("ledger").floorOffset()).isZero();
    SnapshotInfo empty = snapshots.publishSnapshot("ledger", 10, "default", new byte[0]);
    assertThat(snapshots.fetchSnapshot("ledger", empty.snapshotId())).isEmpty();

    List<LocalNode> followers = cluster.listFollowers("ledger");
    followers.get(0).kill();
    byte[] content = generateBytes(3 * MIB);
    SnapshotInfo snapshot = snapshots.publishSnapshot("ledger", endOffset - 1, "default", content);
    assertThat(admin.trimLog("ledger").floorOffset()).isEqualTo(endOffset - 1);
    assertThat(catchThrowableOfType(BelowFloorException.class,
        () -> cluster.verifyRecords("ledger", ReadOptions.fromOffset(0))).getSnapshot()).contains(snapshot);

    String name = BlobNames.formatSnapshotName(snapshot.snapshotId());
    Path intact = cluster.getBlobFile("ledger", cluster.findLeader("ledger"), name);
    Path damaged = cluster.getBlobFile("ledger", followers.get(1), name);
    waitUntil("the blobs exist", () -> Files.exists(intact) && Files.exists(damaged));
    followers.get(1).kill();
    try (RandomAccessFile file = new RandomAccessFile(damaged.toFile(), "rw")) {
      file.seek(2 * MIB);
      file.writeLong(0);
    }
    DirectoryTrees.delete(followers.get(0).getStatus().dataDirectory());
    cluster.startNodes();

    cluster.waitUntilActive("ledger", followers.get(0));
    assertThat(cluster.getBlobFile("ledger", followers.get(0), name)).hasSameBinaryContentAs(intact);
    assertThat(snapshots.fetchSnapshot("ledger", snapshot.snapshotId())).isEqualTo(content);
    waitUntil(damaged + " is repaired", () -> Files.mismatch(damaged, intact) < 0);
    for (LocalNode node : cluster.getNodes()) {
      Path replaced = cluster.getBlobFile("ledger", node, BlobNames.formatSnapshotName(empty.snapshotId()));
      waitUntil(replaced + " is deleted", () -> !Files.exists(replaced));
    }
  }

  @Test
  void uploadSurvivesLossOfLeader(@TempDir Path directory) throws Exception {
    admin.createLog("balances");
    Path file = Files.write(directory.resolve("snapshot"), generateBytes(8 * MIB));
    ProcessHandle leader = cluster.findLeader("balances").findProcess().orElseThrow();
    SnapshotInfo snapshot = snapshots.publishSnapshot("balances", 0, "default", file, (doneBytes, totalBytes) -> {
      if (doneBytes > totalBytes / 2) {
        leader.destroyForcibly();
      }
    });
    assertThat(snapshots.listSnapshots("balances")).containsExactly(snapshot);
    assertThat(snapshots.fetchSnapshot("balances", snapshot.snapshotId())).isEqualTo(Files.readAllBytes(file));
  }

  @Test
  void nothingIsDeletedOrEvictedWithoutMajority() throws Exception {
    admin.createLog("paused", SMALL_LOG);
    admin.registerConsumer("paused", ConsumerRegistration.fromOffset("indexer", 0).withEvictable(true));
    long endOffset = cluster.appendBytes("paused", 3 * MIB);
    LocalNode leader = cluster.findLeader("paused");
    try (AppendSession session = cluster.client.openSession("paused")) {
      for (LocalNode follower : cluster.listFollowers("paused").subList(0, 3)) {
        follower.kill();
      }
      // Were it committed, this record would take the log past the eviction threshold.
      CompletableFuture<Long> pending = session.append(null, ByteBuffer.allocate(700_000).putLong(endOffset).array());
      Thread.sleep(3000);
      assertThat(pending).isNotDone();
      assertThat(cluster.findReplicaStatus("paused", leader).orElseThrow().firstStoredOffset()).isZero();
      assertThat(cluster.verifyRecords("paused",
          ReadOptions.fromOffset(0).local(true).node(leader.getNodeId()))).isEqualTo(endOffset);
      cluster.startNodes();
      assertThat(pending.join()).isEqualTo(endOffset);
    }
    waitUntil("the indexer is evicted", () -> !cluster.listDecisions("paused", Decision.Type.EVICTION).isEmpty());
  }

  @Test
  void sharingLogsUseAllSpaceWithoutOverfillingDiskOrEvictingFromOtherLog() throws Exception {
    long usableBytes = SpaceDivision.computeUsableBytes(DISK_BYTES);
    Map<String, String> shared = Map.of("snapshot-policy", "position");
    admin.createLog("growing", shared);
    assertThat(admin.getSettings("growing").budgetBytes()).isEqualTo(usableBytes);
    admin.createLog("quiet", shared);
    admin.createLog("fixed", Map.of("max-bytes", "2MiB"));
    assertThat(catchThrowableOfType(TidemarkException.class,
        () -> admin.createLog("oversized", Map.of("max-bytes", "57MiB"))).getCode()).isEqualTo(ErrorCode.DISK_FULL);
    admin.updateSettings("fixed", Map.of("max-bytes", "4MiB"));
    waitUntil("max-bytes is granted", () -> admin.getSettings("fixed").budgetBytes() == 4 * MIB);

    admin.registerConsumer("quiet", ConsumerRegistration.fromOffset("reader", 0).withEvictable(true));
    cluster.appendBytes("quiet", 2 * MIB);
    admin.registerConsumer("growing", ConsumerRegistration.fromOffset("audit", 0));
    assertThat(catchThrowableOfType(TidemarkException.class, () -> cluster.appendBytes("growing", DISK_BYTES))
        .getCode()).isEqualTo(ErrorCode.DISK_FULL);

    assertThat(admin.explainRetention("growing").usedBytes()).isGreaterThan(usableBytes * 45 / 100);
    assertThat(admin.listDecisions("quiet")).isEmpty();
    cluster.appendBytes("fixed", 3 * MIB);
    long dividedBytes = usableBytes - 2 * SpaceDivision.LOG_OVERHEAD_BYTES;
    assertThat(admin.listLogs().stream().mapToLong(log -> admin.getSettings(log.name()).budgetBytes()).sum())
        .isBetween(dividedBytes * 95 / 100, dividedBytes);
    for (LocalNode node : cluster.getNodes()) {
      assertThat(DirectoryTrees.measureBytes(node.getStatus().dataDirectory())).isLessThan(DISK_BYTES);
    }
  }

  private static void checkpointAtEnd(LogConsumer consumer, long endOffset) {
    for (long nextOffset = 0; nextOffset < endOffset;) {
      for (LogRecord record : consumer.poll(TIMEOUT)) {
        nextOffset = record.offset() + 1;
      }
    }
    consumer.checkpoint(endOffset);
  }

  private static void assertFails(ErrorCode expectedCode, ThrowingCallable call) {
    assertThat(catchThrowableOfType(TidemarkException.class, call).getCode()).isEqualTo(expectedCode);
  }
}
