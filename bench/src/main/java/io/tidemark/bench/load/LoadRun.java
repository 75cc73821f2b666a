package io.tidemark.bench.load;

import io.tidemark.bench.group.ClockOffset;
import io.tidemark.bench.group.ProcessGroup;
import io.tidemark.bench.verify.FilterVerifier;
import io.tidemark.bench.verify.HistoryComparison;
import io.tidemark.bench.verify.Violations;
import io.tidemark.bench.workload.WeightedSampler;
import io.tidemark.bench.workload.Workload;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.protocol.model.SnapshotInfo;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * One process's share of a workload's traffic: {@link #prepare}, {@link #start}, {@link #finish}, {@link #close}. The
 * first three wait for the other processes of the run.
 */
public final class LoadRun implements AutoCloseable {
  private static final Duration START_DELAY = Duration.ofMillis(500);
  private static final Duration DRAIN_POLL_INTERVAL = Duration.ofMillis(5);

  private final RunContext context;
  private final TidemarkClient client;
  private final RunLogs logs;
  private final RetentionDriver retention;
  private final List<Pacer> pacers = new ArrayList<>();
  private final List<Reader> readers = new ArrayList<>();
  private final List<LogTask> subscriptions = new ArrayList<>();
  /** The logs that no unfiltered reader of any process reads; empty if the workload has no such reader. */
  private final Set<Integer> unreadLogIndexes = new HashSet<>();
  private final TaskGroup pacerTasks;
  private final TaskGroup readerTasks;
  private final TaskGroup retentionTasks;
  private volatile boolean appendsDone;
  private volatile boolean finished;
  private List<ClockOffset> clockOffsets = List.of();

  /** Snapshots are published only if the workload sets them. Its disk and faults are the caller's job. */
  public LoadRun(Workload workload, LoadOptions options) {
    this(workload, options, Assignment.WHOLE);
  }

  public LoadRun(Workload workload, LoadOptions options, Assignment assignment) {
    context = new RunContext(workload, options, assignment);
    client = context.createClient("");
    logs = new RunLogs(context, client);
    retention = new RetentionDriver(context);
    pacerTasks = TaskGroup.ofPlatformThreads("pacer", context::recordFailure);
    readerTasks = TaskGroup.ofVirtualThreads("reader", context::recordFailure);
    retentionTasks = TaskGroup.ofVirtualThreads("retention", context::recordFailure);
  }

  /** Creates the logs, opens the sessions and opens the reads that start with the run. */
  public void prepare() throws IOException, InterruptedException {
    logs.prepareLogs();
    SortedMap<Integer, Producer> producers = new TreeMap<>();
    context.assignment.selectProducers(context.workload)
        .forEach(index -> producers.put(index, new Producer(context, index)));
    // Equal seeds would give all processes the same arrival times and payloads.
    long pacerSeed = context.workload.seed() + ((long) context.group.getIndex() << Integer.SIZE);
    pacers.addAll(Pacer.createPacers(context, producers, new SplittableRandom(pacerSeed)));
    createReaders(new SplittableRandom(context.workload.seed()));
    TaskGroup.runForEach(producers.values(), producer -> producer::openSessions);
    TaskGroup.runForEach(subscriptions, subscription -> subscription::prepare);
    clockOffsets = context.group.measureClockOffsets("initial-clocks");
  }

  /** Starts the clocks of all processes at the same instant, and the load in the background. */
  public void start() throws IOException, InterruptedException {
    ProcessGroup group = context.group;
    long offsetNanos = clockOffsets.get(group.getIndex()).getEstimateNanos();
    long latestNanos = Collections.max(group.exchangeValues("start", group.getClockNanos() - offsetNanos, Long.class));
    context.clock.startAfter(START_DELAY.plusNanos(latestNanos + offsetNanos - group.getClockNanos()));
    subscriptions.forEach(subscription -> readerTasks.start(() -> subscription.readRecords(() -> appendsDone)));
    retention.startTasks(retentionTasks, unreadLogIndexes);
    pacers.forEach(pacer -> pacerTasks.start(pacer::submitRecords));
  }

  /** Schedules no more records, and ends every wait on the clock. */
  public void stopLoad() {
    context.clock.stop();
  }

  /**
   * Stops the load, waits for the backlog, reads the logs again and returns the result keys of all processes.
   *
   * @param finalCheck runs last, and may call {@link #recordFailure}
   */
  public ObjectNode finish(TaskGroup.Task finalCheck) throws IOException, InterruptedException {
    stopLoad();
    drainBacklog();
    ProcessGroup group = context.group;
    ObjectNode logKeys = JsonNodeFactory.instance.objectNode();
    BenchLog.exchangeOffsets(group, "read", context.logs);
    if (context.assignment.isCoordinator()) {
      logs.verifyLogs(logKeys.put("snapshots", retention.getSnapshotCount()));
    }
    BenchLog.exchangeOffsets(group, "final-read", context.logs);
    logs.checkEvictions();
    long unreadCount = checkHistories();
    finalCheck.run();
    List<RunReport> reports = group.exchangeValues("reports", createReport(logKeys), RunReport.class);
    context.appends.mergeProcesses(group);

    ObjectNode result = JsonNodeFactory.instance.objectNode();
    context.appends.addToResult(result);
    RunReport.addReaders(reports, context.workload, result);
    context.catchUps.addToResult(result);
    result.setAll(reports.get(context.assignment.getCoordinatorIndex()).logKeys());
    if (group.getCount() > 1) {
      RunReport.addProcesses(reports, clockOffsets, group.measureClockOffsets("final-clocks"), result);
    }
    RunReport.addOutcome(reports, context.appends.getUnacknowledgedCount(), unreadCount, result);
    finished = true;
    return result;
  }

  /** Unregisters the run's consumers and deletes its logs. Any thread may call it at any time. */
  public void deleteLogs() {
    stopTasks();
    logs.deleteLogs(!finished);
  }

  @Override
  public void close() {
    stopTasks();
    context.closeClients();
  }

  public ProcessGroup getGroup() {
    return context.group;
  }

  public RunClock getClock() {
    return context.clock;
  }

  public Timeline getTimeline() {
    return context.timeline;
  }

  public AppendStatistics getAppends() {
    return context.appends;
  }

  public Violations getViolations() {
    return context.violations;
  }

  /** Returns a client that is closed with the run. */
  public TidemarkClient getClient() {
    return client;
  }

  /** Returns the name of the log with the highest rate. */
  public String getFirstLogName() {
    return context.logs.getFirst().name();
  }

  /** Returns the end of all that was acknowledged or read in the first log. */
  public long getEndOffset() {
    return context.logs.getFirst().history().getEndOffset();
  }

  /** Returns the latest intended send time of any record that a reader has received. */
  public long getNewestReadSendNanos() {
    return readers.stream().mapToLong(Reader::getNewestSendNanos).max().orElse(-1);
  }

  /** Pauses or resumes the readers of a group, in addition to the pauses of the workload. */
  public void setGroupPaused(String groupName, boolean paused) {
    findReaders(groupName).forEach(reader -> reader.setPaused(paused));
  }

  /** Reads below the first log's floor, and returns the snapshot that the error names, once it is verified. */
  public Optional<SnapshotInfo> readBelowFloor() {
    return new SnapshotChecker(context, client, context.logs.getFirst()).restoreFromStart();
  }

  /** Measures in the background how fast a restarted node catches up with the first log. */
  public void measureCatchUp(int nodeId) {
    retentionTasks.start(() -> context.catchUps.measureReplica(client.getAdmin(), nodeId));
  }

  /** Records a problem outside the traffic that keeps the run from being verified. */
  public void recordFailure(String message) {
    context.recordFailure(message);
  }

  private void createReaders(SplittableRandom seeds) {
    List<String> racks = client.getAdmin().describeCluster().nodes().stream().map(NodeInfo::rack).distinct().toList();
    double[] logWeights = context.workload.logs().computeWeights();
    Set<Integer> ownIndexes = Set.copyOf(context.assignment.selectReaders(context.workload));
    if (expectsReads()) {
      IntStream.range(0, logWeights.length).forEach(unreadLogIndexes::add);
    }
    int readerIndex = 0;
    for (Workload.ReaderGroup group : context.workload.readerGroups()) {
      int logCount = group.logsPerReader() == 0 ? logWeights.length : group.logsPerReader();
      for (int index = 0; index < group.count(); index++, readerIndex++) {
        SplittableRandom random = seeds.split();
        List<Integer> logIndexes = selectLogs(logWeights, logCount, index, random);
        if (!group.isFiltered()) {
          logIndexes.forEach(unreadLogIndexes::remove);
        }
        if (!ownIndexes.contains(readerIndex)) {
          continue;
        }
        // A group's name is free text, and the reader's number keeps the cleaned names distinct.
        String consumerName = "reader" + (group.shardCount() > 0 ? readerIndex - index : readerIndex) + "-"
            + group.name().replaceAll("\\W", "-");
        Reader reader = new Reader(context, group, index, consumerName, racks.get(readerIndex % racks.size()));
        readers.add(reader);
        logIndexes.forEach(logIndex -> subscriptions
            .add(group.shardCount() > 0 ? new ShardInstance(context, reader, context.logs.get(logIndex))
                : new Subscription(context, reader, context.logs.get(logIndex), random.nextDouble())));
      }
    }
  }

  /** The readers of a group take consecutive partitions, so that few of them cover a log that none could read alone. */
  private List<Integer> selectLogs(double[] logWeights, int logCount, int indexInGroup, SplittableRandom random) {
    return context.workload.partitioned()
        ? IntStream.range(0, Math.min(logCount, logWeights.length))
            .mapToObj(position -> Math.floorMod((long) indexInGroup * logCount + position, logWeights.length)).toList()
        : WeightedSampler.drawDistinctIndexes(logWeights, logCount, random);
  }

  private void drainBacklog() throws IOException, InterruptedException {
    Duration timeout = context.options.timeout();
    long deadlineNanos = context.clock.getNanos() + timeout.toNanos();
    pacerTasks.join(timeout);
    while (context.appends.getPendingCount() > 0 && context.clock.getNanos() < deadlineNanos) {
      Thread.sleep(DRAIN_POLL_INTERVAL);
    }
    if (context.appends.getUnacknowledgedCount() > 0) {
      context.appends.endGap(context.clock.getNanos());
    }
    BenchLog.exchangeOffsets(context.group, "appended", context.logs);
    appendsDone = true;
    readerTasks.join(timeout);
    retentionTasks.join(timeout);
  }

  /** Returns the number of acknowledged records that no process has read. */
  private long checkHistories() throws IOException, InterruptedException {
    HistoryComparison.Outcome outcome = HistoryComparison.checkHistories(context.group,
        context.logs.stream().map(BenchLog::history).toList(), context.workload.producers().count(), expectsReads());
    // A record without an acknowledgement may have been read, and already keeps the run from being verified.
    if (context.workload.hasFilters() && context.group
        .exchangeValues("unacknowledged", context.appends.getUnacknowledgedCount(), Long.class).stream()
        .allMatch(count -> count == 0)) {
      FilterVerifier.checkReads(context.group, context.logs.stream().map(BenchLog::filters).toList());
    }
    if (outcome.uncheckedCount() > 0 && context.assignment.isCoordinator()) {
      recordFailure(outcome.uncheckedCount() + " further offsets lack matching acknowledgements and reads");
    }
    return outcome.unreadCount();
  }

  private boolean expectsReads() {
    return !context.workload.readerGroups().stream().allMatch(Workload.ReaderGroup::isFiltered);
  }

  private RunReport createReport(ObjectNode logKeys) {
    return new RunReport(context.assignment.selectProducers(context.workload).size(),
        context.appends.getAcknowledgedCount(), readers.stream().map(Reader::createReport).toList(),
        subscriptions.stream().filter(subscription -> !subscription.isFinished()).count(), logKeys,
        context.getErrorCounts(), context.violations.getCounts(), context.getFailures());
  }

  private List<Reader> findReaders(String groupName) {
    return readers.stream().filter(reader -> reader.group.name().equals(groupName)).toList();
  }

  private void stopTasks() {
    context.beginClose();
    List.of(pacerTasks, readerTasks, retentionTasks).forEach(TaskGroup::interrupt);
  }
}
