package io.tidemark.bench.load;

import io.tidemark.bench.verify.LogVerifier;
import io.tidemark.bench.verify.Violation;
import io.tidemark.bench.verify.Violations;
import io.tidemark.bench.workload.WeightedSampler;
import io.tidemark.bench.workload.Workload;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.protocol.model.SnapshotInfo;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** One run of a workload's traffic: {@link #prepare}, {@link #start}, {@link #finish}, {@link #close}. */
public final class LoadRun implements AutoCloseable {
  private static final Duration START_DELAY = Duration.ofMillis(200);
  private static final Duration DRAIN_POLL_INTERVAL = Duration.ofMillis(5);

  private final RunContext context;
  private final TidemarkClient client;
  private final RunLogs logs;
  private final RetentionDriver retention;
  private final List<Pacer> pacers = new ArrayList<>();
  private final List<Reader> readers = new ArrayList<>();
  private final List<Subscription> subscriptions = new ArrayList<>();
  private final TaskGroup pacerTasks;
  private final TaskGroup readerTasks;
  private final TaskGroup retentionTasks;
  private volatile boolean appendsDone;

  /** Snapshots are published only if the workload sets them. Its disk and faults are the caller's job. */
  public LoadRun(Workload workload, LoadOptions options) {
    context = new RunContext(workload, options);
    client = context.createClient("");
    logs = new RunLogs(context, client);
    retention = new RetentionDriver(context);
    pacerTasks = TaskGroup.ofPlatformThreads("pacer", context::recordFailure);
    readerTasks = TaskGroup.ofVirtualThreads("reader", context::recordFailure);
    retentionTasks = TaskGroup.ofVirtualThreads("retention", context::recordFailure);
  }

  /** Creates the logs, opens the sessions and opens the reads that start with the run. */
  public void prepare() throws IOException, InterruptedException {
    logs.createLogs();
    SplittableRandom random = new SplittableRandom(context.workload.seed());
    List<Producer> producers = IntStream.range(0, context.workload.producers().count())
        .mapToObj(index -> new Producer(context, index)).toList();
    pacers.addAll(Pacer.createPacers(context, producers, random));
    createReaders(random);
    TaskGroup.runForEach(producers, producer -> producer::openSessions);
    TaskGroup.runForEach(subscriptions, subscription -> subscription::prepare);
  }

  /** Starts the clock and the load, and returns at once. */
  public void start() {
    context.clock.startAfter(START_DELAY);
    subscriptions.forEach(subscription -> readerTasks.start(() -> subscription.readRecords(() -> appendsDone)));
    retention.startTasks(retentionTasks);
    pacers.forEach(pacer -> pacerTasks.start(pacer::submitRecords));
  }

  /** Schedules no more records, and ends every wait on the clock. */
  public void stopLoad() {
    context.clock.stop();
  }

  /**
   * Stops the load, waits for the backlog, reads the logs again and returns the result keys.
   *
   * @param finalCheck runs last, and may call {@link #recordFailure}
   */
  public ObjectNode finish(TaskGroup.Task finalCheck) throws IOException, InterruptedException {
    stopLoad();
    drainBacklog();
    ObjectNode result = JsonNodeFactory.instance.objectNode();
    context.appends.addToResult(result);
    ObjectNode groups = result.putObject("reader_groups");
    context.workload.readerGroups().forEach(group -> groups.set(group.name(),
        Reader.summarize(findReaders(group.name()), context.workload.getMeasuredSeconds())));
    context.catchUps.addToResult(result);
    result.put("checkpoints", readers.stream().mapToLong(reader -> reader.checkpointCount.sum()).sum());
    result.put("snapshots", retention.getSnapshotCount());
    result.put("create_logs_s", Latencies.round(logs.getCreationTime().toMillis() / 1e3));
    logs.verifyLogs(result);
    finalCheck.run();
    addOutcome(result);
    return result;
  }

  /** Unregisters the run's consumers and deletes its logs. Any thread may call it at any time. */
  public void deleteLogs() {
    stopTasks();
    logs.deleteLogs();
  }

  @Override
  public void close() {
    stopTasks();
    context.closeClients();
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
    LogVerifier history = context.logs.getFirst().history();
    return Math.max(history.getAcknowledgedEndOffset(), history.getReadEndOffset());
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

  private void createReaders(SplittableRandom random) {
    List<String> racks = client.getAdmin().describeCluster().nodes().stream().map(NodeInfo::rack).distinct().toList();
    double[] logWeights = context.workload.logs().computeWeights();
    for (Workload.ReaderGroup group : context.workload.readerGroups()) {
      int logCount = group.logsPerReader() == 0 ? logWeights.length : group.logsPerReader();
      for (int index = 0; index < group.count(); index++) {
        // A group's name is free text, and the reader's number keeps the cleaned names distinct.
        String consumerName = "reader" + readers.size() + "-" + group.name().replaceAll("\\W", "-");
        Reader reader = new Reader(context, group, consumerName, racks.get(readers.size() % racks.size()));
        readers.add(reader);
        WeightedSampler.drawDistinctIndexes(logWeights, logCount, random).forEach(logIndex -> subscriptions
            .add(new Subscription(context, reader, context.logs.get(logIndex), random.nextDouble())));
      }
    }
  }

  private void drainBacklog() throws InterruptedException {
    Duration timeout = context.options.timeout();
    long deadlineNanos = context.clock.getNanos() + timeout.toNanos();
    pacerTasks.join(timeout);
    while (context.appends.getPendingCount() > 0 && context.clock.getNanos() < deadlineNanos) {
      Thread.sleep(DRAIN_POLL_INTERVAL);
    }
    if (context.appends.getUnacknowledgedCount() > 0) {
      context.appends.endGap(context.clock.getNanos());
    }
    appendsDone = true;
    readerTasks.join(timeout);
    retentionTasks.join(timeout);
  }

  private void addOutcome(ObjectNode result) {
    int producerCount = context.workload.producers().count();
    long unreadCount = context.logs.stream().mapToLong(log -> log.history().checkHistory(producerCount)).sum();
    long unacknowledgedCount = context.appends.getUnacknowledgedCount();
    long unfinishedCount = subscriptions.stream().filter(subscription -> !subscription.isFinished()).count();
    result.put("acknowledged", context.appends.getAcknowledgedCount()).put("unacknowledged", unacknowledgedCount)
        .put("unread", unreadCount).put("unfinished_readers", unfinishedCount);
    context.addErrorCounts(result.putObject("client_errors"));
    ObjectNode violations = result.putObject("violations");
    for (Violation violation : Violation.values()) {
      violations.put(violation.name().toLowerCase(Locale.ROOT), context.violations.getCount(violation));
    }
    List<String> failures = context.getFailures();
    failures.forEach(result.putArray("failures")::add);
    boolean complete = failures.isEmpty() && unreadCount + unacknowledgedCount + unfinishedCount == 0;
    result.put("result", context.violations.getTotalCount() > 0 ? "violation" : complete ? "verified" : "incomplete");
  }

  private List<Reader> findReaders(String groupName) {
    return readers.stream().filter(reader -> reader.group.name().equals(groupName)).toList();
  }

  private void stopTasks() {
    context.beginClose();
    List.of(pacerTasks, readerTasks, retentionTasks).forEach(TaskGroup::interrupt);
  }
}
