package io.tidemark.client;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.Query;

/** Keeps a projection from continuing in a log whose records are not those that it has applied. */
final class ProjectionHistory {
  private final TidemarkClient client;
  private final ProjectionOptions options;
  private final Projection projection;
  /** That of the applied records, or empty if it is unknown. */
  private String history = "";
  private boolean mayBeStale;

  ProjectionHistory(TidemarkClient client, ProjectionOptions options, Projection projection) {
    this.client = client;
    this.options = options;
    this.projection = projection;
  }

  /** Call it when the runner continues from the projection's own storage. */
  void loadDurableHistory() {
    history = projection.getDurableHistory();
  }

  /** Call it before the projection takes records or a snapshot of that history. */
  void setHistory(String newHistory) {
    mayBeStale = false;
    if (!newHistory.equals(history)) {
      history = newHistory;
      projection.setHistory(newHistory);
    }
  }

  /** Returns whether records of {@code newHistory} would be the first of that history, and it would not be stored. */
  boolean isUnstoredChange(String newHistory) {
    return !newHistory.equals(history) && projection.getDurableHistory().isEmpty();
  }

  /** Returns whether a snapshot must replace the state, because a restore may have discarded its records. */
  boolean mayBeStale() {
    return mayBeStale;
  }

  /** Returns the id of the applied records' history, or 0. */
  long getLeaderEpochId() {
    return history.isEmpty() ? 0 : PositionToken.parse(history).getLeaderEpochId();
  }

  /** Returns the history of the log's records below {@code offset}. */
  String findHistory(long offset) {
    return readHistory(ReadOptions.fromOffset(offset).positionToken(PositionToken.ANY));
  }

  /**
   * Throws with the code HISTORY_DIVERGED if the log's records below {@code nextOffset} are not the applied ones, or if
   * that is unknown and the snapshot at {@code snapshotOffset} does not cover them.
   */
  void verifyHistory(long nextOffset, long firstOffset, long snapshotOffset) {
    if (nextOffset == 0 || nextOffset == firstOffset && history.isEmpty() && projection.getDurableOffset() == 0) {
      return;
    }
    if (history.isEmpty()) {
      requireRegistration(nextOffset);
    }
    ReadOptions start = ReadOptions.fromOffset(nextOffset);
    try {
      readHistory(history.isEmpty() ? start : start.history(history));
    } catch (TidemarkException e) {
      if (e.getCode() == ErrorCode.OFFSET_OUT_OF_RANGE) {
        throw TidemarkException.of(ErrorCode.HISTORY_DIVERGED, "log " + Names.quote(options.logName()) + " ends before"
            + " the projection's offset " + nextOffset + ", so it was restored or created again; start the projection"
            + " with an empty state");
      }
      if (e.getCode() == ErrorCode.HISTORY_DIVERGED && history.isEmpty()) {
        mayBeStale = true;
        if (nextOffset <= snapshotOffset) {
          return;
        }
        throw TidemarkException.of(ErrorCode.HISTORY_DIVERGED, "log " + Names.quote(options.logName())
            + " was restored below the projection's offset " + nextOffset + ", and the projection stores no history;"
            + " start it with an empty state, and implement setHistory and getDurableHistory so that it can resume");
      }
      // Below the floor, a snapshot replaces the state, or the consumer reports that none can.
      if (e.getCode() != ErrorCode.BELOW_FLOOR) {
        throw e;
      }
    }
  }

  /**
   * A projection applies nothing before it has registered, and a log with consumers cannot be deleted. It applies
   * nothing beyond a possible restore before it has opened or checkpointed its consumer again.
   */
  private void requireRegistration(long nextOffset) {
    String name = options.consumerName();
    ConsumerResponse.StartPoint start =
        client.getBlockingClient().queryLog(options.logName(), new Query.FindStart(name),
            ConsumerResponse.StartPoint.class);
    long restoredEndOffset = start.restoredEndOffset().orElse(Long.MAX_VALUE);
    if (nextOffset > restoredEndOffset) {
      throw TidemarkException.of(ErrorCode.HISTORY_DIVERGED, "the projection is at offset " + nextOffset + ", but log "
          + Names.quote(options.logName()) + " was restored to offset " + restoredEndOffset + ", so the later records"
          + " are others; start the projection with an empty state");
    }
    if (start.consumer().isEmpty()) {
      throw TidemarkException.of(ErrorCode.HISTORY_DIVERGED, "the projection is at offset " + nextOffset + ", but log "
          + Names.quote(options.logName()) + " has no consumer " + Names.quote(name) + ", so the log may have been"
          + " created again. Start the projection with an empty state; or, if its state is from this log, run"
          + " 'tidemark consumer register " + options.logName() + " " + name + " --from " + nextOffset + "'");
    }
  }

  private String readHistory(ReadOptions start) {
    try (LogReader reader = client.openReader(options.logName(), start)) {
      return reader.getHistory();
    }
  }
}
