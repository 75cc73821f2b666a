package io.tidemark.faulttests.run;

import io.tidemark.client.AppendException;
import io.tidemark.client.BelowFloorException;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.ConsumerRegistration;
import io.tidemark.client.LogReader;
import io.tidemark.client.LogRecord;
import io.tidemark.client.ReadOptions;
import io.tidemark.client.RecordBatch;
import io.tidemark.client.TidemarkAdmin;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkException;
import io.tidemark.faulttests.history.Event;
import io.tidemark.faulttests.history.HistoryWriter;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.SnapshotInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;

/** One worker's client. It writes each request that several workers share, and its answer, to the history. */
final class RecordingClient implements AutoCloseable {
  static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

  final String name;
  final String logName;
  final HistoryWriter history;
  final TidemarkClient client;
  final TidemarkAdmin admin;
  final SplittableRandom random;
  private long nextId = 1;

  RecordingClient(String name, Workload workload, HistoryWriter history, Duration appendTimeout) {
    this.name = name;
    this.history = history;
    logName = workload.logName();
    random = new SplittableRandom(workload.seed() << 32 ^ name.hashCode());
    client = workload.connectClient(
        ClientOptions.builder().actor(name).requestTimeout(REQUEST_TIMEOUT).appendTimeout(appendTimeout));
    admin = client.getAdmin();
  }

  /** Returns a name for a session, reader or consumer that is unique in the history. */
  String createId() {
    return name + "-" + nextId++;
  }

  /** Records the outcome of {@code change}, and rethrows its failure. */
  void recordChange(Runnable change, BiFunction<Event.Interval, Event.Outcome, Event> eventFactory) {
    long start = history.getTimeMicros();
    try {
      change.run();
    } catch (TidemarkException e) {
      history.writeEvent(eventFactory.apply(history.measureSince(start),
          e.getCode() == ErrorCode.OUTCOME_UNKNOWN ? Event.Outcome.UNKNOWN : Event.Outcome.REFUSED));
      throw e;
    }
    history.writeEvent(eventFactory.apply(history.measureSince(start), Event.Outcome.ACKNOWLEDGED));
  }

  /** Records the result of {@code request} if it succeeds. */
  <T> T recordResult(Supplier<T> request, BiFunction<Event.Interval, T, Event> eventFactory) {
    long start = history.getTimeMicros();
    T result = request.get();
    history.writeEvent(eventFactory.apply(history.measureSince(start), result));
    return result;
  }

  void recordFailure(TidemarkException failure) {
    if (failure instanceof BelowFloorException error) {
      history.writeEvent(new Event.BelowFloor(history.measureInstant(), error.getMissingRange().fromOffset(),
          error.getFloorOffset(), error.getSnapshot().map(RecordingClient::describeSnapshot).orElse(null)));
    } else {
      history.writeEvent(new Event.Failure(history.measureInstant(), name, failure.getCode().name(),
          String.valueOf(failure.getMessage())));
    }
  }

  Response.Offsets queryOffsets() {
    return recordResult(() -> admin.getOffsets(logName),
        (time, offsets) -> new Event.Offsets(time, offsets.floorOffset(), offsets.endOffset()));
  }

  /** {@code requestedOffset} is the start of {@code options}, or -1 if that is the floor or the end. */
  LogReader openReader(String readerId, ReadOptions options, long requestedOffset, int nodeId, boolean local) {
    long start = history.getTimeMicros();
    LogReader reader = client.openReader(logName, options.node(nodeId).local(local));
    // The end offset grows as records arrive, so it must be read within the recorded interval.
    long endOffset = reader.getEndOffset();
    history.writeEvent(new Event.ReaderOpen(history.measureSince(start), readerId, nodeId, local, requestedOffset,
        reader.getNextOffset(), endOffset));
    return reader;
  }

  /** Polls once, and records each record under the offset that it carries itself. */
  void pollRecords(String readerId, Function<Duration, RecordBatch> poll) {
    long start = history.getTimeMicros();
    RecordBatch batch = poll.apply(POLL_TIMEOUT);
    Event.Interval time = history.measureSince(start);
    // Consecutive offsets have the same difference from their index in the batch.
    Map<Long, List<LogRecord>> runs = new LinkedHashMap<>();
    int index = 0;
    for (LogRecord record : batch) {
      runs.computeIfAbsent(record.offset() - index++, _ -> new ArrayList<>()).add(record);
    }
    for (List<LogRecord> run : runs.values()) {
      history.writeEvent(new Event.Read(time, readerId, run.getFirst().offset(), run.stream()
          .mapToLong(record -> Digests.digestRecord(record.timestampMillis(), record.key(), record.value(),
              record.headers()))
          .toArray()));
    }
  }

  /** Reads from the floor of one node to its end, and returns that end. */
  long readToEnd(int nodeId, boolean local) {
    String readerId = createId();
    try (LogReader reader = openReader(readerId, ReadOptions.fromFloor(), -1, nodeId, local)) {
      while (!reader.isAtEnd()) {
        pollRecords(readerId, reader::poll);
      }
      return reader.getNextOffset();
    }
  }

  List<SnapshotInfo> listSnapshots() {
    return recordResult(() -> client.getSnapshots().listSnapshots(logName), (time,
        snapshots) -> new Event.SnapshotList(time, snapshots.stream().map(RecordingClient::describeSnapshot).toList()));
  }

  void fetchSnapshot(SnapshotInfo snapshot, boolean pinned) {
    recordResult(() -> {
      try {
        return Digests.digestSnapshot(client.getSnapshots().fetchSnapshot(logName, snapshot.snapshotId()));
      } catch (TidemarkException e) {
        if (e.getCode() != ErrorCode.UNKNOWN_SNAPSHOT) {
          throw e;
        }
        return "";
      }
    }, (time, sha256) -> new Event.SnapshotFetch(time, describeSnapshot(snapshot), pinned, sha256));
  }

  /** Records the decisions from {@code fromId} on, and returns the id that follows them. */
  long readDecisions(long fromId) {
    long start = history.getTimeMicros();
    AtomicLong followingId = new AtomicLong(fromId);
    admin.forEachDecision(logName, fromId, decision -> {
      history.writeEvent(new Event.Decision(history.measureSince(start), decision.decisionId(), decision.type().name(),
          decision.subject(), decision.previousFloorOffset(), decision.floorOffset(), decision.previousHash(),
          decision.hash()));
      followingId.set(decision.decisionId() + 1);
    });
    return followingId.get();
  }

  void registerConsumer(ConsumerRegistration registration) {
    long start = history.getTimeMicros();
    try {
      recordResult(() -> admin.registerConsumer(logName, registration), (time, consumer) -> new Event.Register(time,
          consumer.name(), consumer.checkpointOffset(), registration.evictable()));
    } catch (TidemarkException e) {
      if (registration.evictable() && e.getCode() == ErrorCode.OUTCOME_UNKNOWN) {
        // The consumer may exist without a Register event, and the log may then evict it.
        history.writeEvent(new Event.Release(history.measureSince(start), registration.name(), Event.Decision.EVICTION,
            Event.Outcome.UNKNOWN));
      }
      throw e;
    }
  }

  /** Returns once the consumer is known not to exist. */
  void unregisterConsumer(String consumerName) {
    try {
      recordChange(() -> admin.unregisterConsumer(logName, consumerName),
          (time, outcome) -> new Event.Release(time, consumerName, Event.Decision.UNREGISTRATION, outcome));
    } catch (TidemarkException e) {
      if (e.getCode() != ErrorCode.UNKNOWN_CONSUMER) {
        throw e;
      }
    }
  }

  @Override
  public void close() {
    try {
      client.close();
    } catch (AppendException _) {
      // The history has the outcome of each record.
    }
  }

  private static Event.Snapshot describeSnapshot(SnapshotInfo snapshot) {
    return new Event.Snapshot(snapshot.snapshotId(), snapshot.kind(), snapshot.offset(), snapshot.sha256());
  }
}
