package io.tidemark.server.archive;

import io.tidemark.archive.GarbageCollector;
import io.tidemark.core.retention.LeaderCommand;
import io.tidemark.core.retention.RetentionState;
import io.tidemark.protocol.model.LogSettings;
import io.tidemark.server.runtime.Deadlines;
import io.tidemark.server.service.PolicyInheritance;
import io.tidemark.server.service.ReplicaAccess;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** During one leadership, cuts expired and missing records, and has unreachable objects deleted. */
final class ArchiveCleaner {
  private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveCleaner.class);

  /** A sweep costs five listings, so several uploads share one. */
  private static final int INTERVALS_PER_SWEEP = 6;

  /** Each cut is a decision, so records stay up to this fraction of {@code archive-retain} longer. */
  private static final int RETAIN_CHECK_DIVISOR = 16;
  private static final long MIN_RETAIN_CHECK_MILLIS = 1_000;
  private static final long MAX_RETAIN_CHECK_MILLIS = 3_600_000;
  private static final long MISSING_RECORDS_CHECK_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ArchiveAccess archive;
  private final ReplicaAccess replica;
  private final BooleanSupplier isCurrent;
  private long startIndex;
  private @Nullable GarbageCollector collector;

  /** The last committed manifest, if no sweep has followed it. */
  private @Nullable String unsweptManifestName;
  private boolean sweeping;
  private long sweepNanos;
  private long missingRecordsCheckNanos;
  private OptionalLong retainCheckNanos = OptionalLong.empty();

  ArchiveCleaner(ArchiveAccess archive, BooleanSupplier isCurrent) {
    this.archive = archive;
    this.isCurrent = isCurrent;
    replica = archive.replica();
    startIndex = archive.findState().orElseThrow().archived().index();
    sweepNanos = replica.getNanoTime();
    missingRecordsCheckNanos = sweepNanos;
  }

  /**
   * Keeps the unreachable objects up to {@code index} until they expire. A backup can hold the uncommitted entry by
   * which an earlier leader meant to add them, and commits it when it is restored.
   */
  void keepObjectsUpTo(long index) {
    startIndex = Math.max(startIndex, index);
  }

  void onCommit(String manifestName) {
    unsweptManifestName = manifestName;
  }

  OptionalLong getDeadlineNanos() {
    return Deadlines.findEarliest(getSweepDeadline(), getRetainDeadline(), getMissingRecordsDeadline());
  }

  void runDueWork() {
    if (Deadlines.isDue(getSweepDeadline(), replica.getNanoTime())) {
      sweepObjects(Objects.requireNonNull(unsweptManifestName));
    }
    if (Deadlines.isDue(getRetainDeadline(), replica.getNanoTime())) {
      expireRecords();
    }
    if (Deadlines.isDue(getMissingRecordsDeadline(), replica.getNanoTime())) {
      missingRecordsCheckNanos = replica.getNanoTime();
      if (archive.getView().canCutMissingRecords()) {
        proposeCut(new LeaderCommand.CutMissingRecords());
      }
    }
  }

  private OptionalLong getMissingRecordsDeadline() {
    return Deadlines.createIf(archive.getView().getReadableOffset() > replica.getState().getFloor().offset(),
        missingRecordsCheckNanos + MISSING_RECORDS_CHECK_NANOS);
  }

  private OptionalLong getSweepDeadline() {
    long delayMillis = INTERVALS_PER_SWEEP * replica.getState().getSettings().archiveIntervalMillis();
    return Deadlines.createIf(unsweptManifestName != null && !sweeping,
        sweepNanos + TimeUnit.MILLISECONDS.toNanos(delayMillis));
  }

  private OptionalLong getRetainDeadline() {
    RetentionState state = replica.getState();
    long retainMillis = state.getSettings().archiveRetainMillis();
    long delayNanos = TimeUnit.MILLISECONDS
        .toNanos(Math.clamp(retainMillis / RETAIN_CHECK_DIVISOR, MIN_RETAIN_CHECK_MILLIS, MAX_RETAIN_CHECK_MILLIS));
    return Deadlines.createIf(
        retainMillis > 0 && state.getFloor().offset() < archive.findState().orElseThrow().archived().offset(),
        retainCheckNanos.orElse(replica.getNanoTime() - delayNanos) + delayNanos);
  }

  private void sweepObjects(String manifestName) {
    sweeping = true;
    unsweptManifestName = null;
    sweepNanos = replica.getNanoTime();
    LongPredicate isOwnTerm = archive.createOwnTermCheck();
    archive.runOnTree(tree -> {
      collector = collector != null ? collector : new GarbageCollector(tree.store(), archive.getKeys(), startIndex);
      return collector
          .sweepObjects(new GarbageCollector.Input(tree, archive.findState().orElseThrow(), manifestName, isOwnTerm,
              replica.context().descriptor(), replica.context().replica().getTimeMillis()));
    }, _ -> sweeping = false, failure -> {
      sweeping = false;
      unsweptManifestName = Objects.requireNonNullElse(unsweptManifestName, manifestName);
      LOGGER.warn("Unreachable objects of an archive stay until the next attempt: {}", failure.message());
    });
  }

  /** Applying the command limits it to the safe limit again. */
  private void expireRecords() {
    retainCheckNanos = OptionalLong.of(replica.getNanoTime());
    LogSettings settings = replica.getState().getSettings();
    long minTimeMillis = replica.context().replica().getTimeMillis() - settings.archiveRetainMillis();
    long floorOffset = archive.getView().getReadableOffset();
    long archivedOffset = archive.findState().orElseThrow().archived().offset();
    archive.runOnTree(
        tree -> tree.findBlock(range -> range.endOffset() > floorOffset && range.maxTimeMillis() >= minTimeMillis),
        block -> {
          long toOffset = block.map(found -> found.range().firstOffset()).orElse(archivedOffset);
          RetentionState state = replica.getState();
          if (isCurrent.getAsBoolean()
              && Math.min(toOffset, state.getHeldOffsets().getFirst()) > state.getFloor().offset()) {
            proposeCut(new LeaderCommand.ExpireArchive(toOffset, settings.archiveRetainMillis()));
          }
        }, failure -> LOGGER.warn("archive-retain is not applied until the next attempt: {}", failure.message()));
  }

  private void proposeCut(LeaderCommand command) {
    new PolicyInheritance(replica).inheritPolicy(problem -> problem.ifPresentOrElse(
        failure -> LOGGER.warn("A cut of archived records waits for the next attempt: {}", failure.message()),
        () -> replica.proposeCommand(command, _ -> {})));
  }
}
