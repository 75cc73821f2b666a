package io.tidemark.simulation.campaign;

import io.tidemark.archive.ArchiveKeys;
import io.tidemark.archive.ArchiveReader;
import io.tidemark.archive.ArchiveRestore;
import io.tidemark.archive.Manifest;
import io.tidemark.archive.Retirement;
import io.tidemark.client.internal.SubscriptionSpec;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.retention.ArchiveState;
import io.tidemark.core.retention.ArchiveView;
import io.tidemark.core.retention.PendingRestore;
import io.tidemark.core.retention.RetentionState;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SnapshotCommand;
import io.tidemark.protocol.model.LostRange;
import io.tidemark.protocol.model.LostRanges;
import io.tidemark.protocol.model.Precondition;
import io.tidemark.simulation.cluster.SimulatedNode;
import io.tidemark.simulation.cluster.SimulatedSite;
import io.tidemark.simulation.disk.SimulatedFileSystem;
import io.tidemark.simulation.invariant.ArchiveInstanceChecker;
import io.tidemark.simulation.invariant.Coverage;
import io.tidemark.simulation.invariant.InvariantViolation;
import io.tidemark.simulation.invariant.OffsetsAreUnique;
import io.tidemark.simulation.runtime.Scheduler;
import io.tidemark.simulation.runtime.SeededRandom;
import io.tidemark.simulation.runtime.SimulatedObjectStore;
import io.tidemark.simulation.runtime.Trace;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One run of several sites that share an archive. The seed chooses a series of {@link ArchiveAction}s, which give one
 * log many histories. In the end each site must have uploaded its records, and must serve them.
 */
public final class ArchiveRun {
  private static final String LOG_NAME = "orders";
  private static final String CONSUMER_NAME = "audit";
  private static final int MAX_RUNNING_SITE_COUNT = 3;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final long CHECK_INTERVAL_NANOS = 20_000_000;
  private static final List<ArchiveAction> WEIGHTED_ACTIONS = List.of(ArchiveAction.APPEND, ArchiveAction.APPEND,
      ArchiveAction.APPEND, ArchiveAction.APPEND, ArchiveAction.TRIM, ArchiveAction.TRIM, ArchiveAction.TRIM,
      ArchiveAction.SNAPSHOT, ArchiveAction.POWER_LOSS, ArchiveAction.DISK_BACKUP, ArchiveAction.DISK_BACKUP,
      ArchiveAction.DISK_RESTORE, ArchiveAction.DISK_RESTORE, ArchiveAction.CLUSTER_COPY, ArchiveAction.SITE_LOSS,
      ArchiveAction.RESTORE_TO_END, ArchiveAction.RESTORE_TO_OFFSET, ArchiveAction.RETIREMENT);

  private record Backup(ArchivedHistory history, List<SimulatedFileSystem.Image> images,
      Map<Long, Map<Integer, Long>> durableIndexesByLogId, long endOffset) {}

  private final SeededRandom random;
  private final Scheduler scheduler;
  private final SimulatedSite.Environment environment;
  private final SimulatedObjectStore store;
  private final ArchiveInstanceChecker checker;
  private final List<ArchivedHistory> runningHistories = new ArrayList<>();
  private final List<Backup> backups = new ArrayList<>();
  private final OffsetsAreUnique offsetChecker = new OffsetsAreUnique();
  private final IdentityHashMap<ArchivedHistory, Integer> historyIds = new IdentityHashMap<>();
  private @Nullable ArchivedHistory appendingHistory;
  private long nextCheckNanos;
  private int siteCount;
  private long appendCount;

  private ArchiveRun(long seed, @Nullable Consumer<String> traceOutput) {
    random = new SeededRandom(seed);
    scheduler = new Scheduler(random.nextLong());
    store = new SimulatedObjectStore(scheduler, random.nextLong());
    environment = new SimulatedSite.Environment(scheduler, new Trace(scheduler, traceOutput), new Coverage(), store);
    checker = new ArchiveInstanceChecker(store, LOG_NAME);
  }

  /** Like {@link SimulationRun#runSeed}. */
  public static RunResult runSeed(long seed, @Nullable Consumer<String> traceOutput) {
    var run = new ArchiveRun(seed, traceOutput);
    Throwable failure = null;
    try {
      run.runActions();
      run.checkRecovery();
    } catch (RuntimeException | AssertionError e) {
      failure = e;
    }
    return new RunResult(seed, Optional.ofNullable(failure), run.environment.trace().getFingerprint(),
        run.scheduler.getStepCount(), run.scheduler.getNowNanos(), run.appendCount, run.environment.coverage());
  }

  private void runActions() {
    store.setLatency(Duration.ZERO, Duration.ofNanos(random.drawNanos(1, 60)));
    store.setFailureProbability(random.drawElement(List.of(0.0, 0.0, 0.01)));
    SimulatedSite site = startSite();
    var first = new ArchivedHistory(site, awaitResult(site.getClient().getAsyncClient().createLog(LOG_NAME,
        Map.of("archive-uri", SimulatedObjectStore.URI, "archive-interval", "50ms", "max-bytes", "8MiB",
            "segment-bytes", "16KiB", "retain-bytes", random.drawElement(List.of("32KiB", "64KiB")), "snapshot-policy",
            random.drawElement(List.of("position", "required"))),
        TIMEOUT)), new TreeMap<>(), -1);
    runningHistories.add(first);
    if (random.nextBoolean()) {
      commitCommand(first, new ConsumerCommand.RegisterConsumer(CONSUMER_NAME, 0, false, "", ""));
    }
    appendRecords(first);
    for (int count = random.nextInt(15, 45); count > 0; count--) {
      runAction(random.drawElement(WEIGHTED_ACTIONS), random.drawElement(runningHistories));
      runFor(random.nextBoolean() ? random.drawNanos(1, 1000) : random.drawNanos(500, 3000));
    }
  }

  private void runAction(ArchiveAction action, ArchivedHistory history) {
    environment.trace().writeLine(() -> "ACTION " + action + " on site " + runningHistories.indexOf(history) + " of "
        + history.site().getClusterId() + " with " + history.values().size() + " records");
    boolean hasRun = switch (action) {
      case APPEND -> appendRecords(history);
      case TRIM -> trimLog(history);
      case SNAPSHOT -> storeSnapshot(history);
      case POWER_LOSS -> losePower(history.site());
      case DISK_BACKUP -> backUpDisks(history);
      case DISK_RESTORE -> restoreDisks(history);
      case CLUSTER_COPY -> startCopy();
      case SITE_LOSS -> loseSite(history);
      case RESTORE_TO_END, RESTORE_TO_OFFSET -> restoreLog(action == ArchiveAction.RESTORE_TO_OFFSET);
      case RETIREMENT -> retireInstance();
      default -> throw new IllegalArgumentException(action + " is not a step");
    };
    if (hasRun) {
      environment.coverage().recordEvent(action);
    }
  }

  private boolean appendRecords(ArchivedHistory history) {
    var session = awaitResult(history.site().getClient().getAsyncClient().openSession(history.log(), "", TIMEOUT));
    for (int count = random.nextInt(1, 9); count > 0; count--) {
      String value = "record-" + appendCount++;
      appendingHistory = history;
      long offset = awaitResult(
          session.append(null, (value + " ".repeat(random.nextInt(3000, 18_000))).getBytes(StandardCharsets.UTF_8)));
      LostRanges lostRanges = awaitState(history).getLostRanges();
      require(offset == lostRanges.findNextOffset(history.getRecordEndOffset()), "DenseOffsets",
          value + " has the offset " + offset + " in a log with " + lostRanges);
      history.values().put(offset, value);
      appendingHistory = null;
      long startOffset = lostRanges.findDenseStartOffset(offset + 1);
      if (offset == startOffset && !lostRanges.ranges().isEmpty()) {
        offsetChecker.recordStart(getHistoryId(history), offset,
            runningHistories.stream().map(this::getHistoryId).collect(Collectors.toSet()));
      }
      offsetChecker.recordValue(getHistoryId(history), offset, value, startOffset <= history.hiddenRestoreOffset());
      recordCoverage(ArchiveAction.APPEND_AFTER_SECOND_LOST_RANGE, lostRanges.ranges().size() > 1);
      runFor(random.drawNanos(0.1, 200));
    }
    return true;
  }

  private int getHistoryId(ArchivedHistory history) {
    return historyIds.computeIfAbsent(history, _ -> historyIds.size());
  }

  /** Moves the consumer and publishes a snapshot first, as the cut requires. */
  private boolean trimLog(ArchivedHistory history) {
    RetentionState state = awaitState(history);
    long toOffset = drawPosition(history, state);
    if (state.checkNotRegistered(CONSUMER_NAME).isPresent()) {
      commitCommand(history, new ConsumerCommand.UnregisterConsumer(CONSUMER_NAME));
    }
    toOffset = Math.max(toOffset, new ArchiveView(awaitState(history)).getReadableOffset());
    if (publishSnapshot(history, toOffset)) {
      checker.recordTrim(toOffset);
      commitCommand(history, new PolicyCommand.Trim(toOffset));
    }
    if (random.nextBoolean()) {
      commitCommand(history,
          new ConsumerCommand.RegisterConsumer(CONSUMER_NAME, LogRequest.FROM_END, false, "", ""));
    }
    return true;
  }

  /** Returns an offset from the floor to the end that is outside every lost range. */
  private long drawPosition(ArchivedHistory history, RetentionState state) {
    long floorOffset = state.getFloor().offset();
    return random.drawElement(Stream.of(Stream.of(floorOffset),
        history.values().keySet().stream().map(offset -> offset + 1),
        state.getLostRanges().ranges().stream().map(LostRange::toOffset)).flatMap(offsets -> offsets)
        .filter(offset -> offset >= floorOffset).distinct().toList());
  }

  /** Returns false if a cut of missing records has passed {@code offset} meanwhile. */
  private boolean publishSnapshot(ArchivedHistory history, long offset) {
    CompletableFuture<Response> result = history.site().getClient().getAsyncClient().commitCommand(history.log(),
        new SnapshotCommand.PublishExternalSnapshot(offset, "external", "file:/snapshot", 1, ""),
        Optional.of(Precondition.FORCED), TIMEOUT);
    runUntil("a snapshot", result::isDone);
    if (result.isCompletedExceptionally() && awaitState(history).getFloor().offset() > offset) {
      return false;
    }
    result.join();
    return true;
  }

  /** An upload names no history, so the log refuses it within the unconfirmed end of a restored copy. */
  private boolean storeSnapshot(ArchivedHistory history) {
    CompletableFuture<?> result = history.site().getClient().uploadSnapshot(history.log(),
        drawPosition(history, awaitState(history)), "stored",
        ("snapshot-" + random.nextLong()).getBytes(StandardCharsets.UTF_8));
    runUntil("a snapshot", result::isDone);
    return !result.isCompletedExceptionally();
  }

  private boolean losePower(SimulatedSite site) {
    random.drawElements(site.getNodes(), random.nextBoolean() ? 1 : site.getNodes().size())
        .forEach(SimulatedNode::losePower);
    runFor(random.drawNanos(1, 500));
    site.startNodes();
    return true;
  }

  /** A replica that has yet to rejoin would make its restored log wait for 'log trust-disks'. */
  private boolean backUpDisks(ArchivedHistory history) {
    runUntil("active replicas", () -> history.site().getNodes().stream()
        .allMatch(node -> node.isActive(history.log().logId()) && node.isActive(LogDescriptor.METADATA_LOG_ID)));
    Map<Long, Map<Integer, Long>> durableIndexes =
        history.listLogIds().stream().collect(Collectors.toMap(logId -> logId, history::getDurableIndexes));
    long endOffset =
        history.site().getNodes().stream().flatMap(node -> node.findReplica(history.log().logId()).stream())
            .mapToLong(replica -> replica.getRaft().getTail().getEndOffset()).max().orElseThrow();
    backups.add(new Backup(new ArchivedHistory(history.site(), history.log(), new TreeMap<>(history.values()),
        history.hiddenRestoreOffset()),
        history.site().copyDisks(), durableIndexes, endOffset));
    history.site().startNodes();
    return true;
  }

  private boolean restoreDisks(ArchivedHistory history) {
    List<Backup> own = backups.stream().filter(backup -> backup.history().site() == history.site()).toList();
    if (own.isEmpty()) {
      return false;
    }
    Map<Long, Map<Integer, Long>> durableIndexes =
        history.listLogIds().stream().collect(Collectors.toMap(logId -> logId, history::getDurableIndexes));
    boolean erasesWitnesses = random.nextBoolean();
    if (erasesWitnesses) {
      history.site().getNodes().forEach(SimulatedNode::losePower);
    }
    runningHistories.remove(history);
    Backup backup = random.drawElement(own);
    startBackup(history.site(), backup, erasesWitnesses);
    for (long logId : history.listLogIds()) {
      if (isAmbiguous(Objects.requireNonNull(backup.durableIndexesByLogId().get(logId)),
          Objects.requireNonNull(durableIndexes.get(logId)))) {
        trustDisksIfWaiting(history.site(), logId);
      }
    }
    return true;
  }

  /**
   * Returns whether a majority of a log's voters has written since the backup, and another is known not to have. That
   * one does not look restored, so the log cannot tell a restore of all disks from one of a majority, and waits for the
   * operator. After any other restore it must resume by itself.
   */
  private static boolean isAmbiguous(Map<Integer, Long> backupIndexes, Map<Integer, Long> currentIndexes) {
    long changedCount = currentIndexes.entrySet().stream()
        .filter(voter -> !voter.getValue().equals(backupIndexes.get(voter.getKey()))).count();
    return changedCount > backupIndexes.size() / 2 && changedCount < currentIndexes.size();
  }

  private void trustDisksIfWaiting(SimulatedSite site, long logId) {
    runFor(Duration.ofSeconds(10).toNanos());
    if (!site.getNodes().stream().allMatch(node -> node.isActive(logId))) {
      site.getNodes().forEach(node -> awaitResult(site.getClient().sendRequest(node,
          new ReplicaRequest.TrustDisk(logId, "operator", "all nodes were restored"), TIMEOUT)));
    }
  }

  private boolean startCopy() {
    if (backups.isEmpty() || runningHistories.size() == MAX_RUNNING_SITE_COUNT) {
      return false;
    }
    Backup backup = random.drawElement(backups);
    startBackup(new SimulatedSite(environment, backup.history().site().getClusterId(), backup.images().size()), backup,
        true);
    return true;
  }

  private void startBackup(SimulatedSite site, Backup backup, boolean mayLookLikePowerLoss) {
    site.restoreDisks(backup.images());
    ArchivedHistory copied = backup.history();
    runningHistories.add(new ArchivedHistory(site, copied.log(), new TreeMap<>(copied.values()),
        mayLookLikePowerLoss ? backup.endOffset() : copied.hiddenRestoreOffset()));
    site.startNodes();
  }

  private boolean loseSite(ArchivedHistory history) {
    if (runningHistories.size() == 1) {
      return false;
    }
    history.site().getNodes().forEach(SimulatedNode::losePower);
    return runningHistories.remove(history);
  }

  /** Restores any instance on a new site. It is a drill if the instance's own site still runs. */
  private boolean restoreLog(boolean endsAtOffset) {
    List<Manifest> sources = createReader().listManifests(LOG_NAME).stream()
        .filter(manifest -> checker.getReportedEndOffset(manifest.keys()) == manifest.getRange().endOffset())
        .toList();
    if (sources.isEmpty() || runningHistories.size() == MAX_RUNNING_SITE_COUNT) {
      return false;
    }
    Manifest source = random.drawElement(sources);
    Optional<ArchiveRestore> restore = endsAtOffset
        ? prepareRestoreToOffset(source, drawTargetOffset(source))
        : Optional.of(prepareRestore(source.keys(), ArchiveRestore.Target.END));
    restore.ifPresent(prepared -> createRestoredLog(prepared,
        checker.getReportedValues(source.keys()).headMap(prepared.endOffset(), false)));
    return restore.isPresent();
  }

  /** The offset after a record can be the start of a lost range, and the one after that is then inside it. */
  private long drawTargetOffset(Manifest source) {
    return random.drawElement(Stream.concat(Stream.of(source.floorOffset(), source.getRange().endOffset()),
        checker.getReportedValues(source.keys()).tailMap(source.floorOffset()).keySet().stream()
            .flatMap(offset -> Stream.of(offset, offset + 2)))
        .distinct().toList());
  }

  /** Returns nothing if the restore is refused for a reason that the manual names. */
  private Optional<ArchiveRestore> prepareRestoreToOffset(Manifest source, long toOffset) {
    try {
      return Optional.of(prepareRestore(source.keys(), new ArchiveRestore.Target(toOffset, true)));
    } catch (IllegalArgumentException e) {
      if (!String.valueOf(e.getMessage()).endsWith("a later offset")) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private ArchiveRestore prepareRestore(ArchiveKeys source, ArchiveRestore.Target target) {
    return ArchiveRestore.prepareRestore(createReader(), source, target, new PendingRestore("operator", "simulation"),
        Map.of(), random.nextLong(),
        runningHistories.getFirst().site().getClient().getAsyncClient().getEventLoop().getTimeMillis());
  }

  private void createRestoredLog(ArchiveRestore restore, NavigableMap<Long, String> values) {
    SimulatedSite site = startSite();
    runUntil("the metadata log",
        () -> site.getNodes().stream().allMatch(node -> node.isActive(LogDescriptor.METADATA_LOG_ID)));
    CompletableFuture<Response.LogLocation> log = site.getClient().getAsyncClient().createLog(LOG_NAME,
        restore.settings(), Optional.of(restore.firstOffset()), 0, TIMEOUT);
    if (random.nextBoolean()) {
      runFor(random.drawNanos(1, 1000));
      environment.coverage().recordEvent(ArchiveAction.POWER_LOSS_DURING_RESTORE);
      losePower(site);
    }
    runningHistories.add(new ArchivedHistory(site, awaitResult(log), new TreeMap<>(values), -1));
  }

  /** Retires an instance that no site runs, and from which no site is about to fork. */
  private boolean retireInstance() {
    List<ArchiveKeys> runningInstances = new ArrayList<>();
    runningHistories.forEach(
        history -> runningInstances.add(history.getInstance(awaitState(history).findArchive().orElseThrow())));
    List<Manifest> ended = createReader().listManifests(LOG_NAME).stream()
        .filter(manifest -> !runningInstances.contains(manifest.keys())).toList();
    if (ended.isEmpty()) {
      return false;
    }
    Manifest manifest = random.drawElement(ended);
    environment.trace().writeLine(() -> "ACTION retires " + manifest.keys());
    checker.recordRetirement(manifest);
    Retirement.retireInstance(createReader(), manifest);
    return true;
  }

  private void checkRecovery() {
    store.setFailureProbability(0);
    for (ArchivedHistory history : runningHistories) {
      appendRecords(history);
      runUntil("the upload of all records", () -> history.findArchive()
          .filter(archive -> archive.archived().offset() == history.getRecordEndOffset()).isPresent());
    }
    runFor(Duration.ofSeconds(3).toNanos());
    for (ArchivedHistory history : runningHistories) {
      RetentionState state = awaitState(history);
      long firstOffset = new ArchiveView(state).getReadableOffset();
      List<Map.Entry<Long, String>> values = awaitResult(history.site().getClient().readRecords(history.log(),
          new SubscriptionSpec(firstOffset, false, false, 0, "", TIMEOUT))).stream()
          .map(record -> Map.entry(record.offset(), new String(record.value(), StandardCharsets.UTF_8).strip()))
          .toList();
      require(values.equals(List.copyOf(history.values().tailMap(firstOffset).entrySet())), "ReadsAreCommitted",
          "a read from offset " + firstOffset + " returns " + values);
      ArchiveKeys instance = history.getInstance(state.findArchive().orElseThrow());
      require(prepareRestore(instance, ArchiveRestore.Target.END).endOffset() == history.getRecordEndOffset(),
          "ArchivedIsRestorable", "a restore of " + instance + " does not end at " + history.getRecordEndOffset());
      checkSelection(instance);
    }
  }

  /** A restore without --instance may refuse, but must not prefer another instance to one that runs. */
  private void checkSelection(ArchiveKeys running) {
    ArchiveKeys selected;
    try {
      selected = createReader().selectManifest(LOG_NAME, "").keys();
    } catch (IllegalArgumentException _) {
      return;
    }
    require(selected.equals(running), "RestoreNeverGuesses", selected + " is selected, although " + running + " runs");
  }

  private void checkInvariants() {
    for (ArchivedHistory history : runningHistories) {
      history.findState().ifPresent(state -> {
        ArchiveState archive = state.findArchive().orElseThrow();
        // The offset of a record is known only once it is acknowledged.
        if (history.hasUploaded(archive)
            && (!history.equals(appendingHistory) || archive.archived().offset() <= history.getRecordEndOffset())) {
          checker.recordArchived(history.getInstance(archive),
              history.values().headMap(archive.archived().offset(), false), archive.archived().offset());
        }
        recordCoverage(ArchiveAction.FORK, !archive.pinKey().isEmpty());
        recordCoverage(ArchiveAction.RECORDS_MISSING, archive.missingEndOffset() > 0);
        recordCoverage(ArchiveAction.FLOOR_HELD_BELOW_MISSING_RECORDS,
            archive.missingEndOffset() > state.getFloor().offset());
      });
    }
    checker.checkInstances();
  }

  private void recordCoverage(ArchiveAction situation, boolean isReached) {
    if (isReached) {
      environment.coverage().recordEvent(situation);
    }
  }

  private SimulatedSite startSite() {
    var site = new SimulatedSite(environment, "site-" + ++siteCount, random.drawElement(List.of(1, 1, 3)));
    site.startNodes();
    return site;
  }

  private ArchiveReader createReader() {
    return new ArchiveReader(store.getDirectView());
  }

  private void commitCommand(ArchivedHistory history, Command command) {
    awaitResult(history.site().getClient().getAsyncClient().commitCommand(history.log(), command,
        Optional.of(Precondition.FORCED), TIMEOUT));
  }

  private RetentionState awaitState(ArchivedHistory history) {
    runUntil("a leader", () -> history.findState().isPresent());
    return history.findState().orElseThrow();
  }

  private <T> T awaitResult(CompletableFuture<T> future) {
    runUntil("a response", future::isDone);
    return future.join();
  }

  private void runFor(long durationNanos) {
    long deadlineNanos = scheduler.getNowNanos() + durationNanos;
    while (scheduler.getNowNanos() < deadlineNanos) {
      runNextEvent(deadlineNanos);
    }
  }

  private void runUntil(String goal, BooleanSupplier condition) {
    long deadlineNanos = scheduler.getNowNanos() + 2 * TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      if (!runNextEvent(deadlineNanos)) {
        throw new InvariantViolation("Progress", "waiting for " + goal + " timed out; the archives have the problems "
            + runningHistories.stream().map(history -> history.findArchive().map(ArchiveState::problem)).toList(),
            null);
      }
    }
  }

  private boolean runNextEvent(long deadlineNanos) {
    boolean hasRun = scheduler.runNextEvent(deadlineNanos);
    if (scheduler.getNowNanos() >= nextCheckNanos) {
      nextCheckNanos = scheduler.getNowNanos() + CHECK_INTERVAL_NANOS;
      checkInvariants();
    }
    return hasRun;
  }

  private static void require(boolean condition, String invariantName, String details) {
    if (!condition) {
      throw new InvariantViolation(invariantName, details, null);
    }
  }
}
