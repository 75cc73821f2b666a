package io.tidemark.bench.load;

import io.tidemark.bench.verify.FilterVerifier;
import io.tidemark.bench.verify.ReadVerifier;
import io.tidemark.bench.verify.Violation;
import io.tidemark.bench.workload.Workload;
import io.tidemark.client.ConsumerRegistration;
import io.tidemark.client.LogConsumer;
import io.tidemark.client.LogReader;
import io.tidemark.client.MissingRangeException;
import io.tidemark.client.ReadOptions;
import io.tidemark.client.RecordBatch;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.model.RecordFilter;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One reader's position in one log: it opens the read, polls, checkpoints and recovers. One thread runs it. */
final class Subscription implements LogTask {
  private final RunContext context;
  private final Reader reader;
  private final BenchLog log;
  private final SnapshotChecker snapshots;
  private @Nullable ReadVerifier verifier;
  private @Nullable LogReader logReader;
  private @Nullable LogConsumer consumer;
  private CatchUps.@Nullable CatchUp catchUp;
  private boolean registered;
  private long nextCheckpointNanos;
  private long checkpointOffset;
  private boolean finished;

  /** {@code checkpointPhase} is in [0, 1); it spreads the checkpoints of a group over their interval. */
  Subscription(RunContext context, Reader reader, BenchLog log, double checkpointPhase) {
    this.context = context;
    this.reader = reader;
    this.log = log;
    snapshots = new SnapshotChecker(context, reader.client, log);
    nextCheckpointNanos = (long) (checkpointPhase * reader.group.checkpointIntervalNanos());
  }

  /** Opens the read now if it starts with the run, so that it misses no record. */
  @Override
  public void prepare() {
    if (reader.group.startNanos() == 0) {
      open();
    }
  }

  @Override
  public boolean isFinished() {
    return finished;
  }

  @Override
  public void readRecords(BooleanSupplier appendsDone) throws InterruptedException {
    context.clock.waitUntil(reader.group.startNanos());
    try {
      while (verifier == null || !appendsDone.getAsBoolean()
          || verifier.getNextOffset() < log.history().getAcknowledgedEndOffset()) {
        try {
          pollOrRecover();
        } catch (TidemarkException e) {
          context.recordClientError(e);
          close();
          Thread.sleep(Reader.RETRY_DELAY);
        }
      }
      finished = true;
    } finally {
      close();
    }
  }

  private void pollOrRecover() throws InterruptedException {
    try {
      if (consumer == null && logReader == null) {
        open();
      }
      reader.waitWhilePaused();
      poll();
    } catch (MissingRangeException e) {
      close();
      recoverFrom(e);
    }
  }

  /** Continues at the snapshot that {@code error} names. An evicted consumer registers there when it next opens. */
  private void recoverFrom(MissingRangeException error) {
    long readOffset = verifier == null ? 0 : verifier.getNextOffset();
    if (registered) {
      if (!reader.group.evictable() || !log.isEvicted(reader.client.getAdmin(), reader.consumerName)) {
        throw reader.reportEviction(log, readOffset, error);
      }
      log.retention().noteEviction(reader.consumerName);
      reader.evictionCount.increment();
      registered = false;
      // An operator's eviction need not name a snapshot.
      if (error.getSnapshot().isEmpty() && readOffset >= error.getFloorOffset()) {
        return;
      }
    }
    snapshots.restoreSnapshot(readOffset, error).ifPresent(snapshot -> {
      reader.evictionCount.add(reader.group.isRegistered() ? 0 : 1);
      verifier = createVerifier(snapshot.offset());
    });
  }

  private void poll() throws InterruptedException {
    // A poll that finds records does not block, and so would not notice the interrupt.
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
    if (isColdReader()) {
      context.catchUps.raiseEndOffset(
          consumer != null ? consumer.getEndOffset() : Objects.requireNonNull(logReader).getEndOffset());
    }
    if (catchUp == null && isColdReader()) {
      catchUp = context.catchUps.startCatchUp(reader.consumerName, Objects.requireNonNull(verifier).getNextOffset());
    }
    RecordBatch batch = consumer != null ? consumer.poll(Reader.POLL_TIMEOUT)
        : Objects.requireNonNull(logReader).poll(Reader.POLL_TIMEOUT);
    long nowNanos = context.clock.getNanos();
    ReadVerifier current = Objects.requireNonNull(verifier);
    if (batch.nextOffset() > batch.firstOffset()) {
      reader.processBatch(batch, _ -> current, nowNanos);
      current.finishBatch(batch.nextOffset());
    }
    if (catchUp != null) {
      catchUp.recordProgress(batch.nextOffset());
    }
    if (consumer != null && nowNanos >= nextCheckpointNanos && batch.nextOffset() > checkpointOffset) {
      long intervalNanos = reader.group.checkpointIntervalNanos();
      nextCheckpointNanos += ((nowNanos - nextCheckpointNanos) / intervalNanos + 1) * intervalNanos;
      checkpointOffset = batch.nextOffset();
      log.retention().noteCheckpoint(reader.consumerName, checkpointOffset);
      reader.countCheckpoint(consumer.checkpointAsync(checkpointOffset));
    }
  }

  private boolean isColdReader() {
    return reader.group.startNanos() > 0 && reader.group.from() == Workload.StartPosition.EARLIEST
        && log.equals(context.logs.getFirst());
  }

  private void open() {
    boolean fromFloor = reader.group.from() == Workload.StartPosition.EARLIEST;
    if (reader.group.isRegistered()) {
      registerConsumer(fromFloor);
      consumer = reader.client.openConsumer(log.name(), reader.consumerName);
      checkpointOffset = consumer.getNextOffset();
      if (verifier != null && checkpointOffset > verifier.getNextOffset()) {
        log.history().report(Violation.OFFSET_GAP, checkpointOffset,
            reader.consumerName + " resumes here, but has only read to " + verifier.getNextOffset());
      }
      log.retention().noteCheckpoint(reader.consumerName, checkpointOffset);
      verifier = createVerifier(checkpointOffset);
    } else if (verifier == null) {
      logReader = reader.client.openReader(log.name(),
          (fromFloor ? ReadOptions.fromFloor() : ReadOptions.fromEnd()).follow(true).filter(createFilter()));
      verifier = createVerifier(logReader.getNextOffset());
    } else {
      logReader = reader.client.openReader(log.name(),
          ReadOptions.fromOffset(verifier.getNextOffset()).follow(true).filter(createFilter()));
    }
  }

  private void registerConsumer(boolean fromFloor) {
    if (registered) {
      return;
    }
    String name = reader.consumerName;
    ConsumerRegistration registration =
        verifier != null ? ConsumerRegistration.fromOffset(name, verifier.getNextOffset())
            : fromFloor ? ConsumerRegistration.fromFloor(name) : ConsumerRegistration.fromEnd(name);
    if (reader.group.evictable()) {
      log.retention().noteEvictable(name);
    }
    reader.registerConsumer(log, registration.withEvictable(reader.group.evictable()).withFilter(createFilter()));
    registered = true;
  }

  private RecordFilter createFilter() {
    int shardCount = reader.group.filterShardCount();
    return shardCount == 0 ? RecordFilter.ALL : RecordFilter.ALL.withShard(reader.index % shardCount, shardCount);
  }

  private ReadVerifier createVerifier(long startOffset) {
    int shardCount = reader.group.filterShardCount();
    return shardCount == 0 ? new ReadVerifier(log.history(), startOffset)
        : log.filters().startRead(new FilterVerifier.Shard("", reader.index % shardCount, shardCount), startOffset);
  }

  private void close() {
    if (consumer != null) {
      consumer.close();
    }
    if (logReader != null) {
      logReader.close();
    }
    consumer = null;
    logReader = null;
  }
}
