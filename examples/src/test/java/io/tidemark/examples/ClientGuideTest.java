package io.tidemark.examples;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.AppendSession;
import io.tidemark.client.BatchCursor;
import io.tidemark.client.BelowFloorException;
import io.tidemark.client.ConsumerEvictedException;
import io.tidemark.client.ConsumerRegistration;
import io.tidemark.client.LogConsumer;
import io.tidemark.client.LogReader;
import io.tidemark.client.NewRecord;
import io.tidemark.client.ReadOptions;
import io.tidemark.client.RecordBatch;
import io.tidemark.client.TidemarkAdmin;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.model.SnapshotInfo;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Checks what docs/guide/clients.md says about the public API against real nodes. */
@ExtendWith(TestCluster.Resolver.class)
@Tag("long")
class ClientGuideTest {
  private final TestCluster cluster;
  private final TidemarkClient client;
  private final TidemarkAdmin admin;
  private final String logName;

  ClientGuideTest(TestCluster cluster) {
    this.cluster = cluster;
    client = cluster.client;
    admin = cluster.admin;
    logName = cluster.createLog();
  }

  @Test
  void recordsKeepTheirOrderAndReachAFollowingReaderAcrossAFailover() throws Exception {
    List<CompletableFuture<Long>> offsets = new ArrayList<>();
    try (AppendSession session = client.openSession(logName);
        LogReader reader = client.openReader(logName, ReadOptions.fromEnd().follow(true))) {
      AtomicBoolean stopped = new AtomicBoolean();
      Thread appender = Thread.ofPlatform().start(() -> {
        while (!stopped.get()) {
          offsets.add(session.append(null, ByteBuffer.allocate(100).putLong(offsets.size()).array()));
          LockSupport.parkNanos(100_000);
        }
      });
      try {
        cluster.restartLeader(logName);
      } finally {
        stopped.set(true);
        appender.join();
      }
      session.flush();
      while (reader.getNextOffset() < offsets.size()) {
        RecordBatch batch = reader.poll(TestCluster.TIMEOUT);
        assertThat(batch.isEmpty()).isFalse();
        for (BatchCursor cursor = batch.openCursor(); cursor.advance();) {
          assertThat(cursor.getValueLong(0)).isEqualTo(cursor.getOffset());
          assertThat(offsets.get((int) cursor.getOffset())).isCompletedWithValue(cursor.getOffset());
        }
      }
    }
    assertThat(admin.getOffsets(logName).endOffset()).isPositive().isEqualTo(offsets.size());
  }

  @Test
  void reopeningANamedSessionFencesItsHolderAndReturnsTheLastNumber() {
    try (AppendSession first = client.openSession(logName, "outbox")) {
      first.append(17, NewRecord.of(null, new byte[1]).withHeader("type", new byte[2])).join();
      try (AppendSession second = client.openSession(logName, "outbox")) {
        assertThat(second.getLastNumber()).isEqualTo(17);
        first.append(18, null, new byte[1]);
        assertFails(ErrorCode.SESSION_FENCED, first::flush);
      }
    }
    try (AppendSession third = client.openSession(logName, "outbox")) {
      assertThat(third.getLastNumber()).isEqualTo(17);
    }
  }

  @Test
  void readersStartAtAnOffsetATimeOrACheckpoint() {
    cluster.appendValues(logName, List.of("a", "b", "c"));
    admin.registerConsumer(logName, ConsumerRegistration.fromOffset("indexer", 2));

    assertThat(cluster.readValues(logName, ReadOptions.fromOffset(1).node(2))).containsExactly("b", "c");
    assertThat(cluster.readValues(logName, ReadOptions.fromFloor().node(2).local(true))).containsExactly("a", "b", "c");
    assertThat(cluster.readValues(logName, ReadOptions.fromTime(Instant.EPOCH))).containsExactly("a", "b", "c");
    assertThat(cluster.readValues(logName, ReadOptions.fromCheckpoint("indexer"))).containsExactly("c");
    assertThat(cluster.readValues(logName, ReadOptions.fromEnd())).isEmpty();
    assertFails(ErrorCode.OFFSET_OUT_OF_RANGE, () -> client.openReader(logName, ReadOptions.fromOffset(4)));
    assertFails(ErrorCode.INVALID_ARGUMENT, () -> client.openReader(logName, ReadOptions.fromFloor().node(9)));
  }

  @Test
  void onlyOpeningAConsumerFencesItsInstance() {
    cluster.appendValues(logName, List.of("a", "b"));
    admin.registerConsumer(logName, ConsumerRegistration.fromFloor("indexer"));
    try (LogConsumer first = client.openConsumer(logName, "indexer")) {
      long offset = first.poll(TestCluster.TIMEOUT).nextOffset();
      cluster.readValues(logName, ReadOptions.fromCheckpoint("indexer"));
      first.checkpoint(offset);
      try (LogConsumer second = client.openConsumer(logName, "indexer")) {
        assertThat(second.getNextOffset()).isPositive().isEqualTo(offset);
        assertFails(ErrorCode.CONSUMER_FENCED, () -> first.checkpoint(offset));
        assertFails(ErrorCode.CONSUMER_FENCED, () -> first.poll(Duration.ZERO));
      }
    }
  }

  @Test
  void readersBelowTheFloorAndEvictedConsumersLearnOfASnapshotThatTheyCanFetch(@TempDir Path directory)
      throws IOException {
    byte[] content = new byte[5_000_001];
    new Random(1).nextBytes(content);
    cluster.appendValues(logName, List.of("a", "b", "c"));
    admin.registerConsumer(logName, ConsumerRegistration.fromFloor("indexer"));
    SnapshotInfo snapshot = client.getSnapshots().publishSnapshot(logName, 2, "search",
        Files.write(directory.resolve("published"), content));
    long decisionId = admin.evictConsumer(logName, "indexer", "abandoned").decisionId();
    admin.trimLog(logName);

    assertThatThrownBy(() -> client.openReader(logName, ReadOptions.fromOffset(1)))
        .isInstanceOfSatisfying(BelowFloorException.class, e -> assertThat(e.getSnapshot()).contains(snapshot));
    assertThatThrownBy(() -> client.openConsumer(logName, "indexer")).isInstanceOfSatisfying(
        ConsumerEvictedException.class, e -> assertThat(e.getDecisionId()).isEqualTo(decisionId));
    assertFails(ErrorCode.CONSUMER_EVICTED, () -> client.openReader(logName, ReadOptions.fromCheckpoint("indexer")));
    assertThat(admin.listDecisions(logName)).contains(admin.findDecision(logName, 1).orElseThrow());
    client.getSnapshots().fetchSnapshot(logName, snapshot.snapshotId(), directory.resolve("fetched"));
    assertThat(directory.resolve("fetched")).hasBinaryContent(content);
  }

  @Test
  void fetchFlushesTheDirectoryOfItsOutputFile(@TempDir Path directory) throws IOException {
    SnapshotInfo snapshot = client.getSnapshots().publishSnapshot(logName, 0, "search", new byte[1]);
    Path eventFile = directory.resolve("events.jfr");
    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      client.getSnapshots().fetchSnapshot(logName, snapshot.snapshotId(), directory.resolve("fetched"));
      recording.dump(eventFile);
    }
    assertThat(RecordingFile.readAllEvents(eventFile)).extracting(event -> event.getString("path"))
        .contains(directory.toString());
  }

  @Test
  void emptySnapshotCanBeFetched() {
    SnapshotInfo snapshot = client.getSnapshots().publishSnapshot(logName, 0, "search", new byte[0]);
    assertThat(client.getSnapshots().fetchSnapshot(logName, snapshot.snapshotId())).isEmpty();
  }

  @Test
  void openSessionsAndReadersNeverMoveToALogThatWasCreatedAgain() {
    try (AppendSession session = client.openSession(logName);
        LogReader reader = client.openReader(logName, ReadOptions.fromFloor().follow(true))) {
      admin.deleteLog(logName);
      admin.createLog(logName);
      cluster.appendValues(logName, List.of("new"));

      session.append(null, new byte[1]);
      assertFails(ErrorCode.UNKNOWN_LOG, session::flush);
      assertFails(ErrorCode.UNKNOWN_LOG, () -> reader.poll(TestCluster.TIMEOUT));
    }
    assertThat(cluster.readValues(logName, ReadOptions.fromFloor())).containsExactly("new");
  }

  @Test
  void closingAClientFlushesItsSessionsAndFailsLaterCalls() {
    TidemarkClient closed = TidemarkClient.connect(cluster.bootstrap);
    AppendSession session = closed.openSession(logName);
    CompletableFuture<Long> offset = session.append(null, new byte[1]);
    closed.close();

    assertThat(offset).isCompletedWithValue(0L);
    assertThat(session.append(null, new byte[1])).isCompletedExceptionally();
    assertFails(ErrorCode.CLOSED, () -> closed.openSession(logName));
  }

  @Test
  void closingAClientReportsAFailedRecordOfAnOpenSession() {
    TidemarkClient closed = TidemarkClient.connect(cluster.bootstrap);
    AppendSession replaced = closed.openSession(logName, "outbox");
    closed.openSession(logName, "outbox");
    CompletableFuture<Long> offset = replaced.append(null, new byte[1]);

    assertFails(ErrorCode.SESSION_FENCED, closed::close);

    assertThat(offset).isCompletedExceptionally();
    assertFails(ErrorCode.CLOSED, () -> closed.openSession(logName));
  }

  private static void assertFails(ErrorCode expectedCode, ThrowingCallable operation) {
    assertThatThrownBy(operation).isInstanceOfSatisfying(TidemarkException.class,
        exception -> assertThat(exception.getCode()).as(exception.getMessage()).isEqualTo(expectedCode));
  }
}
