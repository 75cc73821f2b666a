package io.tidemark.simulation.disk;

import static io.tidemark.simulation.disk.StorageFixture.createCheckpoint;
import static io.tidemark.simulation.disk.StorageFixture.describeEntries;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.log.CapturedRaftSnapshot;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.HardState;
import io.tidemark.core.log.LogTail;
import io.tidemark.core.log.ReadTarget;
import io.tidemark.core.log.RecoveredLog;
import io.tidemark.protocol.model.LogPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Drives a replica's storage as the core would, and checks it against a model of its write queue. */
final class StorageWorkload {
  /** The result of a prefix of the write queue. {@code entries} follow {@code base} and include deleted ones. */
  private record State(HardState hardState, LogTail base, List<Entry> entries) {
    LogTail getTail() {
      return entries.isEmpty() ? base : entries.getLast().header().getTailAfter();
    }

    List<Entry> getEntries(long afterIndex, long lastIndex) {
      return entries.subList((int) (afterIndex - base.getIndex()), (int) (lastIndex - base.getIndex()));
    }
  }

  private final StorageFixture fixture;
  private final RandomGenerator random;
  private final int maxPayloadBytes;
  private final List<State> states = new ArrayList<>(List.of(new State(HardState.FOUNDING, LogTail.START, List.of())));
  private final List<LogTail> savedStarts = new ArrayList<>(List.of(LogTail.START));
  /** The index in {@link #states} of the last state that was reported as durable. */
  private int durableState;
  private long term = 1;
  private long commitIndex;
  private long deletionIndex;

  StorageWorkload(StorageFixture fixture, long seed) {
    this.fixture = fixture;
    this.random = new SplittableRandom(seed + 2);
    this.maxPayloadBytes = List.of(200, 6000, 6000, 120_000).get(random.nextInt(4));
  }

  /** Runs random operations and tasks, and leaves some tasks unfinished. Stops early after a failure. */
  void runSteps(int stepCount) {
    fixture.store.setSegmentBytes((fixture.sharesFlushes() ? 8L : 2L) * maxPayloadBytes);
    for (int step = 0; step < stepCount && fixture.failures.isEmpty(); step++) {
      switch (random.nextInt(24)) {
        case 0, 1, 2, 3, 4, 5 -> appendEntry(true);
        case 6, 7, 8, 9 -> flush();
        case 10 -> truncateLog();
        case 11 -> addState(new HardState(++term, random.nextBoolean(), false));
        case 12, 13 -> commitEntries();
        case 14 -> deleteSegments();
        case 15, 16 -> readEntries();
        case 17 -> installCheckpoint();
        case 18 -> continueSegmentOrRunTasks();
        default -> runSomeTasks();
      }
    }
  }

  /** Checks that the disk holds a prefix of the write queue with all that was reported, and continues from it. */
  void checkRecovery(RecoveredLog log) {
    State state = states.subList(durableState, states.size()).stream()
        .filter(candidate -> candidate.hardState.equals(log.hardState())
            && candidate.getTail().position().equals(log.tail().position())
            && candidate.base.getIndex() <= log.segmentStarts().getFirst().getIndex())
        .findFirst()
        .orElseThrow(() -> new AssertionError(log + " is no state since " + states.get(durableState).getTail()));
    long startIndex = log.segmentStarts().getFirst().getIndex();
    long checkpointIndex = log.checkpoint().tail().getIndex();
    assertThat(startIndex).as("first stored index").isLessThanOrEqualTo(Math.max(deletionIndex, state.base.getIndex()));
    assertThat(log.segmentStarts().getLast()).isEqualTo(log.checkpoint().tail());
    assertThat(fixture.readRange(startIndex + 1, log.tail().getIndex()))
        .isEqualTo(describeEntries(state.getEntries(startIndex, log.tail().getIndex())));
    for (Entry entry : state.getEntries(checkpointIndex, log.tail().getIndex())) {
      assertThat(log.termStarts().floorEntry(entry.getIndex()).getValue()).isEqualTo(entry.header().term());
    }
    for (LogTail start : log.segmentStarts()) {
      assertThat(fixture.readCheckpoint(start.getIndex()).orElseThrow().state())
          .isEqualTo(start.getIndex() == 0 ? new byte[0] : createCheckpoint(start).state());
    }
    assertThat(fixture.damagedEntries).isEmpty();
    assertThat(fixture.damagedCheckpoints).isEmpty();
    states.clear();
    states.add(state);
    durableState = 0;
    savedStarts.clear();
    savedStarts.addAll(log.segmentStarts());
    commitIndex = Math.clamp(commitIndex, checkpointIndex, log.tail().getIndex());
    term++;
  }

  private void runSomeTasks() {
    IntStream.range(0, random.nextInt(8)).forEach(_ -> fixture.runTask());
  }

  /** Only flushes that follow no other unfinished kind of write are shared, which the other steps rarely cause. */
  private void continueSegmentOrRunTasks() {
    if (!fixture.sharesFlushes()) {
      runSomeTasks();
      return;
    }
    for (int count = 0; count < 12 && fixture.failures.isEmpty(); count++) {
      appendEntry(false);
      flush();
      if (count == 0) {
        fixture.runAllTasks();
      } else {
        runSomeTasks();
      }
    }
    if (random.nextBoolean()) {
      fixture.store.markIdle();
    }
  }

  private void appendEntry(boolean mayStartSegment) {
    State state = states.getLast();
    boolean startsSegment =
        state.getTail().getIndex() == savedStarts.getLast().getIndex() || (mayStartSegment && random.nextInt(4) == 0);
    Entry entry = StorageFixture.createEntry(state.getTail(), term, startsSegment, random.nextInt(maxPayloadBytes));
    states
        .add(new State(state.hardState, state.base, Stream.concat(state.entries.stream(), Stream.of(entry)).toList()));
    fixture.store.appendEntry(entry);
  }

  private void addState(HardState hardState) {
    states.add(new State(hardState, states.getLast().base, states.getLast().entries));
    fixture.store.saveHardState(hardState);
  }

  private void flush() {
    int flushedState = states.size() - 1;
    fixture.store.flush(() -> {
      assertThat(fixture.failures).as("failures before a flush callback").isEmpty();
      assertThat(flushedState).isGreaterThanOrEqualTo(durableState);
      durableState = flushedState;
    });
  }

  private void truncateLog() {
    State state = states.getLast();
    long lastIndex = random.nextLong(commitIndex, state.getTail().getIndex() + 1);
    // Until its flush, a truncation may leave some entries of the segment that it shortens, but none of a later one.
    long sameSegmentCount = state.getEntries(lastIndex, state.getTail().getIndex()).stream()
        .takeWhile(entry -> !entry.header().startsSegment()).count();
    for (long index = lastIndex + Math.max(0, sameSegmentCount - 1); index >= lastIndex; index--) {
      states.add(new State(state.hardState, state.base, state.getEntries(state.base.getIndex(), index)));
    }
    fixture.store.truncateAfter(states.getLast().getTail());
    term++;
  }

  private void commitEntries() {
    commitIndex = Math.max(commitIndex, getDurableIndex() - random.nextInt(3));
    for (Entry entry : states.getLast().getEntries(savedStarts.getLast().getIndex(), commitIndex)) {
      LogTail start = entry.header().getTailBefore();
      if (entry.header().startsSegment() && start.getIndex() > savedStarts.getLast().getIndex()) {
        savedStarts.add(start);
        fixture.store.saveCheckpoint(CapturedRaftSnapshot.of(createCheckpoint(start)));
      }
    }
  }

  private void deleteSegments() {
    savedStarts.subList(0, random.nextInt(savedStarts.size())).clear();
    deletionIndex = Math.max(deletionIndex, savedStarts.getFirst().getIndex());
    fixture.store.deleteSegmentsBefore(savedStarts.getFirst());
  }

  private void installCheckpoint() {
    if (random.nextInt(3) == 0) {
      commitIndex += random.nextInt(1, 8);
      LogTail tail = new LogTail(new LogPosition(commitIndex, ++term, commitIndex * 2), commitIndex * 999, 0);
      states.add(new State(states.getLast().hardState, tail, List.of()));
      savedStarts.clear();
      savedStarts.add(tail);
      fixture.store.installCheckpoint(createCheckpoint(tail));
    }
  }

  /** A read may race with any later operation. It returns current entries, and is empty only if they were removed. */
  private void readEntries() {
    long maxIndex = getDurableIndex();
    if (maxIndex > savedStarts.getFirst().getIndex()) {
      long index = random.nextLong(savedStarts.getFirst().getIndex(), maxIndex) + 1;
      Entry expected = states.getLast().getEntries(index - 1, index).getFirst();
      fixture.store.readEntries(new ReadTarget(ReadTarget.Key.INDEX, index), maxIndex, 4 * maxPayloadBytes, entries -> {
        if (!entries.isEmpty()) {
          assertThat(describeEntries(entries))
              .isEqualTo(describeEntries(states.getLast().getEntries(index - 1, index - 1 + entries.size())));
        } else if (!fixture.disk.hasCrashed() && index > savedStarts.getFirst().getIndex()) {
          assertThat(states.getLast().entries.stream().noneMatch(entry -> entry == expected)).isTrue();
        }
        if (fixture.disk.hasCrashed()) {
          fixture.damagedEntries.clear();
        }
      });
    }
  }

  /** Returns the last index that is durable and that no queued operation removes. */
  private long getDurableIndex() {
    return states.subList(durableState, states.size()).stream()
        .mapToLong(state -> state.base == states.getLast().base ? state.getTail().getIndex() : 0).min().orElseThrow();
  }
}
