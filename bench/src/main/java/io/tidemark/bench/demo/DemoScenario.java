package io.tidemark.bench.demo;

import io.tidemark.bench.fault.FaultInjector;
import io.tidemark.bench.load.LoadRun;
import io.tidemark.bench.load.TaskGroup;
import io.tidemark.client.AppendSession;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.ConsumerRegistration;
import io.tidemark.client.LogReader;
import io.tidemark.client.LogRecord;
import io.tidemark.client.LogStatus;
import io.tidemark.client.ReadOptions;
import io.tidemark.client.TidemarkAdmin;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Units;
import io.tidemark.protocol.model.ConsumerInfo;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.protocol.model.ReplicaStatus;
import io.tidemark.protocol.model.SnapshotInfo;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** The faults of the demo, in order, and the observations that each must produce. The load runs throughout. */
final class DemoScenario {
  private static final Duration DISPLAY_TIME = Duration.ofSeconds(3);
  private static final Duration STALL_TIME = Duration.ofMillis(300);
  private static final Duration OUTAGE_TIME = Duration.ofSeconds(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final int MAJORITY = 3;
  private static final String ARCHIVED_LOG_NAME = "history";
  private static final int ARCHIVED_RECORD_COUNT = 24 << 10;

  private final LoadRun run;
  private final FaultInjector faults;
  private final Narrator narrator;
  private final String bootstrap;
  private final Duration timeout;
  private final TidemarkAdmin admin;
  private final String logName;

  DemoScenario(LoadRun run, FaultInjector faults, Narrator narrator, String bootstrap, Duration timeout) {
    this.run = run;
    this.faults = faults;
    this.narrator = narrator;
    this.bootstrap = bootstrap;
    this.timeout = timeout;
    admin = run.getClient().getAdmin();
    logName = run.getFirstLogName();
  }

  void runSteps(boolean canStall, String archiveUri) throws IOException, InterruptedException, TimeoutException {
    narrator.beginStep("Six producers append 2,000 records/s to '" + logName + "'; five consumers read and checkpoint");
    narrator.addNote("A snapshot is published every second, and the log keeps " + Units.formatSize(Demo.RETAIN_BYTES)
        + ". Every answer is verified.");
    Thread.sleep(DISPLAY_TIME.multipliedBy(2));
    if (canStall) {
      stallLeaderDisk();
      stallMajorityOfDisks();
    }
    int killedId = waitForLeader();
    long killedEndOffset = killLeader(killedId);
    holdFloorWithIndexer();
    cutLog(killedEndOffset);
    restartReplicaBehindFloor(killedId, killedEndOffset);
    killMajority();
    readFromArchive(archiveUri);
  }

  private void stallLeaderDisk() throws IOException, InterruptedException, TimeoutException {
    int leaderId = waitForLeader();
    narrator.beginStep("Stall the disk of the leader, node " + leaderId + ", for 300 ms");
    FaultInjector.Stall stall = faults.stallFlushes(leaderId);
    long initialCount = run.getAppends().getAcknowledgedCount();
    Thread.sleep(STALL_TIME);
    long acknowledgedCount = run.getAppends().getAcknowledgedCount() - initialCount;
    narrator.addNote((stall.end() ? "Its flush was blocked" : "It did not flush") + "; meanwhile " + acknowledgedCount
        + " appends were acknowledged. Any three durable copies commit a record.");
    Thread.sleep(DISPLAY_TIME);
  }

  private void stallMajorityOfDisks() throws IOException, InterruptedException, TimeoutException {
    List<Integer> nodeIds = selectFollowers(waitForLeader());
    narrator.beginStep("Stall the disks of nodes " + nodeIds + ": they receive records but cannot flush them");
    List<FaultInjector.Stall> stalls = new ArrayList<>();
    for (int nodeId : nodeIds) {
      stalls.add(faults.stallFlushes(nodeId));
    }
    long startNanos = run.getClock().getNanos();
    Thread.sleep(OUTAGE_TIME);
    checkNothingCommittedSince(startNanos);
    stalls.forEach(FaultInjector.Stall::end);
    waitForAcknowledgement();
    Thread.sleep(DISPLAY_TIME);
  }

  /** Returns an offset that the killed node's log does not reach. */
  private long killLeader(int leaderId) throws IOException, InterruptedException, TimeoutException {
    narrator.beginStep("Kill the leader, node " + leaderId + ", and leave it down");
    long startNanos = run.getClock().getNanos();
    faults.killNode(leaderId);
    long endOffset = run.getAppends().getScheduledCount();
    waitForAcknowledgement();
    long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(run.getClock().getNanos() - startNanos);
    narrator.addNote("Node " + waitForLeader() + " leads. Appends resumed within " + elapsedMillis
        + " ms; the clients retried by themselves.");
    Thread.sleep(DISPLAY_TIME);
    return endOffset;
  }

  private void holdFloorWithIndexer() throws InterruptedException, TimeoutException {
    narrator.beginStep("The indexer stops reading; its checkpoint holds the floor while the log grows");
    run.setGroupPaused(Demo.INDEXER_GROUP, true);
    waitUntil("the indexer to lag", () -> findIndexer().lagBytes() > Demo.RETAIN_BYTES * 2);
    ConsumerInfo indexer = findIndexer();
    narrator.addNote("retention explain: " + admin.explainRetention(logName).nextAction());
    long floorOffset = admin.trimLog(logName).floorOffset();
    narrator.check(Guarantee.RETENTION, floorOffset == indexer.checkpointOffset(),
        "The indexer is " + Units.formatSize(indexer.lagBytes()) + " behind, at " + indexer.checkpointOffset()
            + ". A forced trim stops at " + floorOffset + ".");
  }

  private void cutLog(long killedEndOffset) throws InterruptedException, TimeoutException {
    narrator.beginStep("The indexer catches up, and the log is cut");
    long heldOffset = findIndexer().checkpointOffset();
    run.setGroupPaused(Demo.INDEXER_GROUP, false);
    waitUntil("the running replicas to delete offset " + heldOffset, () -> listReports().stream()
        .allMatch(report -> report.firstStoredOffset() > Math.max(heldOffset, killedEndOffset)));
    admin.findDecision(logName, heldOffset).ifPresent(decision -> narrator.addNote("Decision " + decision.decisionId()
        + " moved the floor to " + decision.floorOffset() + " and freed " + Units.formatSize(decision.freedBytes())
        + "; replicas left behind: " + decision.replicasLeftBehind() + "."));
    Optional<SnapshotInfo> snapshot = run.readBelowFloor();
    narrator.check(Guarantee.RETENTION, snapshot.isPresent(), "A read at offset 0 " + snapshot
        .map(named -> "fails with BELOW_FLOOR and names snapshot " + named.snapshotId() + " at offset " + named.offset()
            + ", which was fetched.")
        .orElse("was not refused."));
    Thread.sleep(DISPLAY_TIME);
  }

  private void restartReplicaBehindFloor(int nodeId, long killedEndOffset)
      throws IOException, InterruptedException, TimeoutException {
    narrator.beginStep("Restart node " + nodeId + ": the records that it needs next have been deleted");
    faults.restartNode(nodeId);
    long commitOffset = getStatus().commitOffset();
    Predicate<ReplicaStatus> recovered = report -> report.nodeId() == nodeId
        && report.state() == ReplicaStatus.State.ACTIVE && report.visibleOffset() >= commitOffset;
    ReplicaStatus report = waitForValue("node " + nodeId + " to recover",
        () -> listReports().stream().filter(recovered).findAny());
    narrator.check(Guarantee.CONSISTENCY, report.firstStoredOffset() > killedEndOffset,
        "Its log ended below " + killedEndOffset + ". It installed a state snapshot and now stores offsets "
            + report.firstStoredOffset() + " to " + report.durableOffset() + ".");
    Thread.sleep(DISPLAY_TIME);
  }

  private void killMajority() throws IOException, InterruptedException, TimeoutException {
    List<Integer> nodeIds = selectFollowers(waitForLeader());
    narrator.beginStep("Kill nodes " + nodeIds + ": the leader and one follower are no majority");
    TaskGroup.runForEach(nodeIds, nodeId -> () -> faults.killNode(nodeId));
    long startNanos = run.getClock().getNanos();
    // The survivors may still be applying a cut that was committed before the kills.
    Thread.sleep(OUTAGE_TIME);
    long floorOffset = getStatus().floorOffset();
    Optional<ErrorCode> trimError = tryTrim();
    long laterFloorOffset = getStatus().floorOffset();
    narrator.check(Guarantee.MAJORITY, trimError.isPresent() && laterFloorOffset == floorOffset,
        "A trim " + trimError.map(code -> "fails with " + code).orElse("succeeded") + "; the floor was " + floorOffset
            + " and is " + laterFloorOffset + ".");
    checkNothingCommittedSince(startNanos);

    narrator.beginStep("Restart node " + nodeIds.getFirst() + ", and then the other two");
    faults.restartNode(nodeIds.getFirst());
    waitForAcknowledgement();
    narrator.addNote("Three nodes are a majority: the pending appends are acknowledged.");
    TaskGroup.runForEach(nodeIds.subList(1, nodeIds.size()), nodeId -> () -> faults.restartNode(nodeId));
    Thread.sleep(DISPLAY_TIME);
  }

  private void readFromArchive(String archiveUri) {
    narrator
        .beginStep("Log '" + ARCHIVED_LOG_NAME + "' has 8 MiB of disk and an archive; its indexer falls 24 MiB behind");
    admin.createLog(ARCHIVED_LOG_NAME, Map.of("max-bytes", "8MiB", "archive-uri", archiveUri));
    admin.registerConsumer(ARCHIVED_LOG_NAME, ConsumerRegistration.fromFloor(Demo.INDEXER_GROUP).withEvictable(true));
    try (AppendSession session = run.getClient().openSession(ARCHIVED_LOG_NAME)) {
      for (int index = 0; index < ARCHIVED_RECORD_COUNT; index++) {
        session.append(null, ByteBuffer.allocate(1024).putInt(index).array());
      }
      session.flush();
    }
    long localFloorOffset = admin.getLogStatus(ARCHIVED_LOG_NAME).getLocalFloorOffset();
    int matchCount = 0;
    try (LogReader reader =
        run.getClient().openReader(ARCHIVED_LOG_NAME, ReadOptions.fromCheckpoint(Demo.INDEXER_GROUP).follow(false))) {
      while (!reader.isAtEnd()) {
        for (LogRecord record : reader.poll(timeout)) {
          matchCount += ByteBuffer.wrap(Objects.requireNonNull(record.value())).getInt() == matchCount ? 1 : 0;
        }
      }
    }
    narrator.check(Guarantee.RETENTION, localFloorOffset > 0 && matchCount == ARCHIVED_RECORD_COUNT,
        "The disks begin at offset "
            + localFloorOffset + ". The indexer read " + matchCount + " of " + ARCHIVED_RECORD_COUNT
            + " records in order, the older ones from the archive.");
  }

  private void checkNothingCommittedSince(long startNanos) {
    boolean noneAcknowledged = run.getAppends().getNewestAcknowledgedSendNanos() < startNanos;
    long pendingCount = run.getAppends().getPendingCount();
    narrator.check(Guarantee.MAJORITY, noneAcknowledged && pendingCount > 0, pendingCount + " appends are pending; "
        + (noneAcknowledged ? "none" : "at least one") + " sent during the fault was acknowledged.");
    boolean noneRead = run.getNewestReadSendNanos() < startNanos;
    narrator.check(Guarantee.CONSISTENCY, noneRead, (noneRead ? "No" : "A") + " reader has seen one of them.");
  }

  private Optional<ErrorCode> tryTrim() {
    try (TidemarkClient client = TidemarkClient.connect(bootstrap,
        ClientOptions.builder().requestTimeout(OUTAGE_TIME).build())) {
      client.getAdmin().trimLog(logName);
      return Optional.empty();
    } catch (TidemarkException e) {
      return Optional.of(e.getCode());
    }
  }

  private LogStatus getStatus() {
    return admin.getLogStatus(logName);
  }

  private List<ReplicaStatus> listReports() {
    return getStatus().replicas().stream().flatMap(replica -> replica.status().stream()).toList();
  }

  private List<Integer> selectFollowers(int leaderId) {
    return admin.resolveLog(logName).replicas().stream().map(NodeInfo::nodeId).filter(nodeId -> nodeId != leaderId)
        .sorted().limit(MAJORITY).toList();
  }

  private ConsumerInfo findIndexer() {
    return admin.listConsumers(logName).stream().filter(consumer -> consumer.name().endsWith(Demo.INDEXER_GROUP))
        .findAny().orElseThrow();
  }

  private int waitForLeader() throws InterruptedException, TimeoutException {
    return waitForValue("a leader", () -> Optional.of(getStatus().leaderId()).filter(leaderId -> leaderId != 0));
  }

  /** Waits until a record that is sent after this call has been acknowledged. */
  private void waitForAcknowledgement() throws InterruptedException, TimeoutException {
    long startNanos = run.getClock().getNanos();
    waitUntil("an acknowledgement", () -> run.getAppends().getNewestAcknowledgedSendNanos() > startNanos);
  }

  private void waitUntil(String subject, BooleanSupplier condition) throws InterruptedException, TimeoutException {
    waitForValue(subject, () -> condition.getAsBoolean() ? Optional.of(true) : Optional.empty());
  }

  private <T> T waitForValue(String subject, Supplier<Optional<T>> query)
      throws InterruptedException, TimeoutException {
    long deadlineNanos = run.getClock().getNanos() + timeout.toNanos();
    Optional<T> value = query.get();
    for (; value.isEmpty(); value = query.get()) {
      if (run.getClock().getNanos() > deadlineNanos) {
        throw new TimeoutException("waited " + Units.formatDuration(timeout) + " for " + subject + "; " + getStatus());
      }
      Thread.sleep(POLL_INTERVAL);
    }
    return value.get();
  }
}
