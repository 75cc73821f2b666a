package io.tidemark.core.consensus;

import io.tidemark.core.log.CapturedRaftSnapshot;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.HardState;
import io.tidemark.core.log.LogStorage;
import io.tidemark.core.log.LogTail;
import io.tidemark.core.log.RaftSnapshot;
import io.tidemark.core.log.ReadTarget;
import io.tidemark.core.log.RecoveredLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;

/** A log in memory that records each write as an effect. A flush completes only when the test says so. */
final class RecordingStorage implements LogStorage {
  /** What a disk holds. */
  record Image(HardState hardState, RaftSnapshot checkpoint, List<Entry> entries) {
    static Image createEmpty(HardState hardState) {
      return new Image(hardState, RaftSnapshot.createInitial(0), List.of());
    }

    RecoveredLog recoverLog() {
      NavigableMap<Long, Long> termStarts = new TreeMap<>();
      entries.stream().map(Entry::header).filter(header -> header.term() != header.previousTerm())
          .forEach(header -> termStarts.put(header.index(), header.term()));
      return new RecoveredLog(hardState, List.of(checkpoint.tail()), checkpoint, termStarts, List.of(), 0,
          entries.isEmpty() ? checkpoint.tail() : entries.getLast().header().getTailAfter());
    }
  }

  private final Consumer<String> effects;
  private final Deque<Runnable> pendingFlushes = new ArrayDeque<>();
  private final Deque<Runnable> pendingReads = new ArrayDeque<>();
  private final List<Entry> entries;
  private HardState hardState;
  private RaftSnapshot checkpoint;
  private Image durableImage;

  RecordingStorage(Image image, Consumer<String> effects) {
    this.effects = effects;
    durableImage = image;
    hardState = image.hardState();
    checkpoint = image.checkpoint();
    entries = new ArrayList<>(image.entries());
  }

  Image getDurableImage() {
    return durableImage;
  }

  void completeOldestFlush() {
    pendingFlushes.removeFirst().run();
  }

  /** Returns whether there was a read to complete. */
  boolean completeOldestRead() {
    Runnable read = pendingReads.poll();
    if (read != null) {
      read.run();
    }
    return read != null;
  }

  boolean hasPendingFlush() {
    return !pendingFlushes.isEmpty();
  }

  @Override
  public void appendEntry(Entry entry) {
    entries.add(entry.retain());
    effects.accept("append " + EffectFormat.formatPosition(entry.header().getPosition()) + " " + entry.header().type());
  }

  @Override
  public void truncateAfter(LogTail tail) {
    entries.removeIf(entry -> entry.getIndex() > tail.getIndex());
    effects.accept("truncate after " + tail.getIndex());
  }

  @Override
  public void saveHardState(HardState state) {
    hardState = state;
    effects.accept("save term=" + state.term() + (state.voted() ? " voted" : "") + (state.lost() ? " lost" : "")
        + (state.isRolledBack() ? " rolled-back" : "")
        + (state.activations().isEmpty() ? "" : " activations=" + state.activations().keySet()));
  }

  @Override
  public void installCheckpoint(RaftSnapshot installed) {
    checkpoint = installed;
    entries.clear();
    effects.accept("install " + EffectFormat.formatPosition(installed.tail().position()));
  }

  @Override
  public void flush(Runnable onDurable) {
    Image image = new Image(hardState, checkpoint, List.copyOf(entries));
    pendingFlushes.add(() -> {
      durableImage = image;
      onDurable.run();
    });
    effects.accept("flush");
  }

  @Override
  public void saveCheckpoint(CapturedRaftSnapshot captured) {
    effects.accept("save snapshot " + captured.tail().getIndex());
  }

  @Override
  public void deleteSegmentsBefore(LogTail start) {
    effects.accept("delete up to " + start.getIndex());
  }

  @Override
  public long getUndeletedBytePosition() {
    return checkpoint.tail().bytePosition();
  }

  @Override
  public long getCheckpointBytes(long index) {
    return 0;
  }

  @Override
  public boolean isStartVerified() {
    return true;
  }

  @Override
  public void setSegmentBytes(long segmentBytes) {}

  @Override
  public void readEntries(ReadTarget target, long maxIndex, int maxBytes, Consumer<List<Entry>> onRead) {
    List<Entry> selected =
        entries.stream().filter(entry -> target.selects(entry.header()) && entry.getIndex() <= maxIndex).toList();
    pendingReads.add(() -> onRead.accept(selected));
  }

  @Override
  public void readCheckpoint(long index, Consumer<Optional<RaftSnapshot>> onRead) {
    pendingReads.add(() -> onRead.accept(Optional.of(checkpoint)));
  }
}
