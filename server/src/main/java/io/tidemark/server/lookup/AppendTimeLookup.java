package io.tidemark.server.lookup;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.consensus.RaftReplica;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.EntryHeader;
import io.tidemark.core.log.LogTail;
import io.tidemark.core.log.ReadTarget;
import io.tidemark.core.replica.Replica;
import io.tidemark.core.state.ClockSteps;
import io.tidemark.core.state.DataEntries;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.record.ProducerHeader;
import io.tidemark.server.runtime.Responder;
import io.tidemark.server.service.ReplicaContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Answers one {@link Query.FindOffset}, on the replica's event loop.
 *
 * <p>
 * Where entry times step back, either the earlier clock was ahead or the later one is behind. Only in the first case,
 * a <em>correction</em>, may the lookup skip the records before the step. Without evidence for that, it includes them.
 */
public final class AppendTimeLookup {
  private static final long TOLERANCE_MILLIS = 5_000;

  /** The entries below a replica's segments, which an archive may have. It responds itself if it fails. */
  public interface OlderEntries {
    /** Calls back with the entry that holds {@code offset}; empty if that is cut. */
    void readEntry(long offset, Consumer<Optional<Entry>> onRead);

    /** Responds with the first match from {@code firstIndex} on, or runs {@code searchLocally} if there is none. */
    void searchEntries(long firstIndex, Runnable searchLocally);
  }

  /** The times that the leader and the producer gave to a batch. */
  private record BatchTimes(long appendMillis, long timestamp) {
    boolean isProducerAhead() {
      return timestamp > appendMillis + TOLERANCE_MILLIS;
    }

    boolean isConsistent() {
      return !isProducerAhead() && timestamp >= appendMillis - TOLERANCE_MILLIS;
    }
  }

  private final Replica replica;
  private final RaftReplica raft;
  private final long logFirstOffset;
  private final long timeMillis;
  private final Responder responder;
  private final OlderEntries olderEntries;
  private final List<ClockSteps.Step> steps;
  private final LogTail storedStart;
  private final LogTail visible;

  private AppendTimeLookup(ReplicaContext context, long timeMillis, Responder responder, OlderEntries olderEntries) {
    this.olderEntries = olderEntries;
    this.timeMillis = timeMillis;
    this.responder = responder;
    replica = context.replica();
    raft = replica.getRaft();
    logFirstOffset = context.descriptor().firstOffset();
    storedStart = raft.getSegments().getFirstStart();
    visible = raft.getWatermarks().getVisible().tail();
    steps = new ArrayList<>(replica.getTimes().map(times -> times.clockSteps().listSteps()).orElse(List.of()));
    // The next entry would record this step.
    if (visible.timeMillis() - replica.getTimeMillis() > ClockSteps.MIN_STEP_MILLIS) {
      steps.add(new ClockSteps.Step(visible.getIndex() + 1, visible.getEndOffset(), visible.timeMillis(),
          replica.getTimeMillis(),
          replica.getTimes().map(times -> times.timestamps().getMaxTimestamp()).orElse(Long.MIN_VALUE)));
    }
  }

  /** Responds with the first offset that was appended at or after {@code timeMillis}. */
  public static void findOffset(ReplicaContext context, long timeMillis, Responder responder,
      OlderEntries olderEntries) {
    AppendTimeLookup lookup = new AppendTimeLookup(context, timeMillis, responder, olderEntries);
    lookup.findLastCorrection(lookup.steps.size());
  }

  /** Searches the entries after the last of the first {@code stepCount} steps that is a correction. */
  private void findLastCorrection(int stepCount) {
    if (steps.stream().limit(stepCount).allMatch(step -> step.fromMillis() < timeMillis)) {
      searchAfterSteps(stepCount);
      return;
    }
    ClockSteps.Step step = steps.get(stepCount - 1);
    readBatchTimes(replica.getRetention().getLostRanges().findPreviousEndOffset(step.offset()) - 1,
        previous -> readTimesAfter(step, next -> {
          if (isCorrection(step, previous, next)) {
            searchAfterSteps(stepCount);
          } else {
            findLastCorrection(stepCount - 1);
          }
        }));
  }

  /** Returns whether the records before {@code step} are older than the requested time, whatever their entries say. */
  private boolean isCorrection(ClockSteps.Step step, Optional<BatchTimes> previous, Optional<BatchTimes> next) {
    long latestMillis = replica.getTimeMillis() + TOLERANCE_MILLIS;
    boolean isFromFuture = step.fromMillis() > latestMillis;
    boolean isRecorded = step.index() <= visible.getIndex();
    // A time that is still in the future was wrong, unless the reader or the producer is ahead of the clock too.
    if (isFromFuture && isRecorded && step.toMillis() < timeMillis && timeMillis <= latestMillis) {
      return next.filter(BatchTimes::isProducerAhead).isEmpty();
    }
    // Otherwise the records' own timestamps decide, if the next one shows that they follow the later clock.
    return next.map(BatchTimes::isConsistent).orElse(isFromFuture && timeMillis >= step.toMillis() - TOLERANCE_MILLIS)
        && step.maxTimestamp() < timeMillis && previous.filter(batch -> batch.timestamp() >= timeMillis).isEmpty();
  }

  /** If the batch that follows {@code step} is cut, the first one of the segments stands in for it. */
  private void readTimesAfter(ClockSteps.Step step, Consumer<Optional<BatchTimes>> onRead) {
    readBatchTimes(step.offset(), times -> {
      if (times.isEmpty() && step.offset() < storedStart.getEndOffset()) {
        readBatchTimes(storedStart.getEndOffset(), onRead);
      } else {
        onRead.accept(times);
      }
    });
  }

  /** Calls back with the times of the first batch from {@code fromOffset}; empty if that is not stored. */
  private void readBatchTimes(long fromOffset, Consumer<Optional<BatchTimes>> onRead) {
    long offset = replica.getRetention().getLostRanges().findNextOffset(fromOffset);
    if (offset >= visible.getEndOffset()) {
      onRead.accept(Optional.empty());
    } else if (offset < storedStart.getEndOffset()) {
      olderEntries.readEntry(offset, entry -> onRead.accept(entry.map(found -> extractTimes(found, offset))));
    } else {
      readEntry(new ReadTarget(ReadTarget.Key.OFFSET, offset),
          entry -> onRead.accept(Optional.of(extractTimes(entry, offset))));
    }
  }

  private static BatchTimes extractTimes(Entry entry, long offset) {
    ByteBuf batches = DataEntries.retainBatches(entry, offset);
    long timestamp = ProducerHeader.readHeader(batches, 0).maxTimestamp();
    batches.release();
    return new BatchTimes(entry.header().timeMillis(), timestamp);
  }

  /** Searches the entries after the first {@code stepCount} steps. Those below the segments come first. */
  private void searchAfterSteps(int stepCount) {
    long firstIndex = stepCount == 0 ? 0 : steps.get(stepCount - 1).index();
    if (firstIndex <= storedStart.getIndex() && (timeMillis <= storedStart.timeMillis() || steps.stream()
        .skip(stepCount).anyMatch(step -> step.index() <= storedStart.getIndex() && step.fromMillis() >= timeMillis))) {
      olderEntries.searchEntries(firstIndex, () -> searchSegments(stepCount));
    } else {
      searchSegments(stepCount);
    }
  }

  /** Searches the first range between steps that reaches the time, ignoring those before step {@code stepCount}. */
  private void searchSegments(int stepCount) {
    long firstIndex = Math.max(storedStart.getIndex() + 1, stepCount == 0 ? 0 : steps.get(stepCount - 1).index());
    for (ClockSteps.Step step : steps.subList(stepCount, steps.size())) {
      if (step.fromMillis() >= timeMillis) {
        bisectEntries(firstIndex, step.index() - 1);
        return;
      }
      firstIndex = Math.max(firstIndex, step.index());
    }
    if (firstIndex > visible.getIndex() || visible.timeMillis() < timeMillis) {
      responder.respond(new ReadResponse.OffsetFound(visible.getEndOffset()));
    } else {
      bisectEntries(firstIndex, visible.getIndex());
    }
  }

  /** The entry at {@code highIndex} has reached the time. It is below {@code lowIndex} if it has been deleted. */
  private void bisectEntries(long lowIndex, long highIndex) {
    long middleIndex = Math.max(lowIndex, (lowIndex + highIndex) >>> 1);
    readEntry(new ReadTarget(ReadTarget.Key.INDEX, middleIndex), entry -> {
      if (lowIndex >= highIndex) {
        respondWithEntry(entry.header());
      } else if (entry.header().timeMillis() >= timeMillis) {
        bisectEntries(lowIndex, middleIndex);
      } else {
        bisectEntries(middleIndex + 1, highIndex);
      }
    });
  }

  private void respondWithEntry(EntryHeader first) {
    // If no stored entry is older, deleted records may be as recent as the requested time.
    boolean isOldestStored = first.index() <= storedStart.getIndex() + 1;
    long neededOffset = isOldestStored ? Math.max(logFirstOffset, first.firstOffset() - 1) : first.firstOffset();
    Optional<Failure> failure = replica.getRetention().checkRead(neededOffset, "");
    responder.respond(failure.isPresent() ? failure.get() : new ReadResponse.OffsetFound(first.firstOffset()));
  }

  private void readEntry(ReadTarget target, Consumer<Entry> onRead) {
    raft.readVisibleEntries(target, 0, entries -> {
      if (entries.isEmpty()) {
        responder.respond(replica.createUnavailableFailure());
      } else {
        onRead.accept(entries.getFirst());
      }
    });
  }
}
