package io.tidemark.core.retention;

import io.tidemark.protocol.model.SnapshotInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The lowest checkpoints and snapshots, which bound the floor and which each decision records. It can follow a series
 * of decisions of which each changes only the consumer that is its subject, in logarithmic time per decision.
 */
final class DecisionEvidence {
  /** Bounds a record's size. */
  private static final int MAX_EVIDENCE_COUNT = 8;

  private final RetentionData data;
  private final Map<String, ConsumerRecord> holdersByName = new HashMap<>();
  private final NavigableSet<FloorLimit> holderLimits = new TreeSet<>(FloorLimit.ORDER);
  private final Map<String, Integer> holderCountsByKind = new TreeMap<>();
  private @Nullable List<SnapshotInfo> snapshots;
  /** The size of the catalog when {@code snapshots} was computed. During a series it only loses snapshots. */
  private int catalogSize;
  private @Nullable String lastSubject;

  DecisionEvidence(RetentionData data) {
    this.data = data;
    data.listHolders().forEach(this::addHolder);
  }

  /** Returns whether the series has had a decision. */
  boolean hasDecision() {
    return lastSubject != null;
  }

  /** Takes in what the previous decision has changed. */
  void startDecision(String subject) {
    if (lastSubject != null) {
      Optional.ofNullable(holdersByName.get(lastSubject)).ifPresent(this::removeHolder);
      data.findHolder(lastSubject).ifPresent(this::addHolder);
    }
    lastSubject = subject;
  }

  Map<String, Long> copyCheckpoints() {
    Map<String, Long> checkpoints = new TreeMap<>();
    holderLimits.stream().limit(MAX_EVIDENCE_COUNT).forEach(limit -> checkpoints.put(limit.name(), limit.offset()));
    return checkpoints;
  }

  List<SnapshotInfo> listSnapshots() {
    int currentSize = data.snapshots.listSnapshots().size();
    if (snapshots == null || catalogSize != currentSize) {
      catalogSize = currentSize;
      Stream<String> kinds =
          data.streamSnapshotLimits(holderCountsByKind.keySet()).sorted(FloorLimit.ORDER).map(FloorLimit::name);
      snapshots = Stream.concat(Stream.of(SnapshotCatalog.POSITION_KIND), kinds)
          .flatMap(kind -> data.findCoveringSnapshot(kind).stream()).distinct().limit(MAX_EVIDENCE_COUNT).toList();
    }
    return snapshots;
  }

  private void addHolder(ConsumerRecord holder) {
    holdersByName.put(holder.name(), holder);
    holderLimits.add(FloorLimit.ofConsumer(holder));
    countKind(holder.snapshotKind(), 1);
  }

  private void removeHolder(ConsumerRecord holder) {
    holdersByName.remove(holder.name());
    holderLimits.remove(FloorLimit.ofConsumer(holder));
    countKind(holder.snapshotKind(), -1);
  }

  private void countKind(String kind, int change) {
    int kindCount = holderCountsByKind.size();
    if (!kind.isEmpty()) {
      holderCountsByKind.merge(kind, change, (count, added) -> count + added == 0 ? null : count + added);
    }
    if (holderCountsByKind.size() != kindCount) {
      snapshots = null;
    }
  }
}
