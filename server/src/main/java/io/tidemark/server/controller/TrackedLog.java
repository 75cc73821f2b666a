package io.tidemark.server.controller;

import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.space.SpaceDivision;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.RetentionResponse;
import io.tidemark.server.catalog.LogMetadata;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** What the controller knows about one log besides its catalog entry: its leader, its use and its budget. */
final class TrackedLog {
  private static final long PEAK_LIFETIME_NANOS = TimeUnit.HOURS.toNanos(6);
  private static final int UPLOAD_TIMEOUT_SECONDS = 30;

  private LogMetadata entry;
  private RetentionResponse.Usage usage;
  /** Whether {@code usage} is more than the values at the log's creation, or this controller has created it. */
  private boolean known;
  /** Whether the log has itself answered with the budget and {@code max-bytes} of {@code usage}. */
  private boolean confirmed;
  /** Whether a report has changed the budget or {@code max-bytes} since the log last answered. */
  private boolean changedByReport;
  /** Whether no command of an earlier controller can still change the budget. */
  private boolean fenced;
  /** While the log is not {@code known}: what its replicas report to occupy, or -1 until they have been asked. */
  private long reportedEstimateBytes = -1;
  /** The part of that estimate for which its nodes had room, or -1. */
  private long estimateBytes = -1;
  /** The budget that the other logs left for this one before it reported a larger one, or -1. */
  private long assumedBytes = -1;
  /** Until this time, an earlier controller may have seen a higher peak. */
  private final long peakUnknownUntilNanos;
  private long usageNanos;
  private long sentToken;
  /** The highest budget in a command that may yet be applied, or 0. */
  private long unconfirmedBytes;
  private long peakPinnedBytes;
  private long peakNanos;
  private int leaderId;
  private long term;
  private boolean calling;
  private boolean silent;
  private long retryNanos;

  /** {@code isNew} tells that this controller reserved the log's initial budget. */
  TrackedLog(LogMetadata entry, boolean isNew, long nanoTime) {
    this.entry = entry;
    LogDescriptor descriptor = entry.descriptor();
    usage = new RetentionResponse.Usage(descriptor.initialBudgetBytes(), descriptor.initialSettings().maxBytes(), 0, 0,
        0, 0,
        false, false, 0, 0);
    known = isNew;
    confirmed = isNew;
    fenced = isNew;
    usageNanos = nanoTime;
    peakNanos = nanoTime;
    peakUnknownUntilNanos = nanoTime + (isNew ? 0 : PEAK_LIFETIME_NANOS);
  }

  LogMetadata getEntry() {
    return entry;
  }

  void setEntry(LogMetadata newEntry) {
    entry = newEntry;
  }

  RetentionResponse.Usage getUsage() {
    return usage;
  }

  /** Returns the leader that reported last, or 0. */
  int getLeaderId() {
    return leaderId;
  }

  /** Returns the term of that leader. */
  long getTerm() {
    return term;
  }

  boolean isKnown() {
    return known;
  }

  /** Returns whether the log has reported, or an estimate stands in for its report. */
  boolean isAccountedFor() {
    return known || estimateBytes >= 0;
  }

  /** Returns whether the log cannot be changed now, so that it keeps what it occupies. */
  boolean isUnavailable() {
    return silent || !known;
  }

  long getReportedEstimateBytes() {
    return reportedEstimateBytes;
  }

  void reportEstimate(long bytes) {
    reportedEstimateBytes = bytes;
  }

  void acceptEstimate(long freeBytes) {
    estimateBytes = Math.min(reportedEstimateBytes, freeBytes);
  }

  /** Returns false if the budget or {@code max-bytes} is known only from a report, which may be of any age. */
  boolean isConfirmed() {
    return confirmed;
  }

  boolean isChangedByReport() {
    return changedByReport;
  }

  boolean isFenced() {
    return fenced;
  }

  boolean hasUnconfirmedCommand() {
    return unconfirmedBytes > 0;
  }

  /** Returns whether the log was shrunk below its use, and frees the difference with its next cut. */
  boolean isCutting() {
    return usage.usedBytes() > usage.budgetBytes() && usage.pinnedBytes() < usage.budgetBytes();
  }

  boolean hasUsageSince(long nanoTime) {
    return known && usageNanos - nanoTime >= 0;
  }

  /** Returns whether the last call failed and the log has not reported since. */
  boolean isSilent() {
    return silent;
  }

  boolean canBeCalled(long nanoTime) {
    return !calling && (!silent || nanoTime - retryNanos >= 0);
  }

  void beginCall() {
    calling = true;
  }

  void endCall(boolean isAnswered, long nextAttemptNanos) {
    calling = false;
    silent = !isAnswered;
    retryNanos = nextAttemptNanos;
  }

  void recordLeader(int nodeId, long leaderTerm) {
    if (leaderTerm >= term) {
      leaderId = nodeId;
      term = leaderTerm;
    }
  }

  void recordCommand(PolicyCommand.SetBudget command) {
    sentToken = command.fencingToken();
    unconfirmedBytes = Math.max(unconfirmedBytes, command.budgetBytes());
  }

  /**
   * Returns whether {@code reported} can wait for a later division: it changes only figures of a log that has its
   * budget and is far from any threshold that a larger one would avoid.
   */
  boolean isRoutineReport(RetentionResponse.Usage reported) {
    long budgetBytes = reported.budgetBytes();
    boolean hasRoom = reported.maxBytes() > 0
        ? budgetBytes == reported.maxBytes()
        : SpaceDivision.hasAmpleRoom(budgetBytes, reported.usedBytes(), reported.appendBytesPerSecond());
    return hasRoom && !isUnavailable() && budgetBytes == usage.budgetBytes() && reported.maxBytes() == usage.maxBytes()
        && reported.fencingToken() == usage.fencingToken() && reported.uncountedBytes() == usage.uncountedBytes()
        && reported.requestedBytes() == 0 && usage.requestedBytes() == 0 && reported.silentUploadBytes() == 0
        && Math.max(reported.usedBytes(), usage.usedBytes()) <= budgetBytes;
  }

  /** Reports and answers overtake each other, so one that precedes a known change of the budget is dropped. */
  void recordUsage(RetentionResponse.Usage reported, boolean isAnswer, long nanoTime) {
    if (reported.fencingToken() < usage.fencingToken()) {
      return;
    }
    changedByReport = !isAnswer && (changedByReport
        || known && (reported.budgetBytes() != usage.budgetBytes() || reported.maxBytes() != usage.maxBytes()));
    confirmed = isAnswer || confirmed && !changedByReport;
    assumedBytes = known ? assumedBytes : estimateBytes;
    if (reported.budgetBytes() <= assumedBytes) {
      assumedBytes = -1;
    }
    usage = reported;
    known = true;
    silent = false;
    usageNanos = nanoTime;
    if (sentToken != 0 && usage.fencingToken() == sentToken) {
      fenced = true;
      unconfirmedBytes = 0;
    }
    if (usage.pinnedBytes() >= peakPinnedBytes || nanoTime - peakNanos > PEAK_LIFETIME_NANOS) {
      // An abandoned upload is no reason to keep space for hours.
      peakPinnedBytes = Math.max(0, usage.pinnedBytes() - usage.silentUploadBytes());
      peakNanos = nanoTime;
    }
  }

  /** Returns what the log may take until a command changes it, as far as that is known. */
  long getOccupiedBytes() {
    return known ? Math.max(unconfirmedBytes, Math.max(usage.budgetBytes(), usage.usedBytes())) : getBudgetBytes();
  }

  /** Returns the budget, its estimate, or 0. */
  long getBudgetBytes() {
    return known ? usage.budgetBytes() : Math.max(0, estimateBytes);
  }

  /** Returns the part of the budget that may since have been given to other logs, because it was not known. */
  long getExcessBytes() {
    return assumedBytes < 0 ? 0 : usage.budgetBytes() - assumedBytes;
  }

  void clearExcess() {
    assumedBytes = -1;
  }

  /** Returns the part of {@code max-bytes} that the log has been granted. */
  long getFixedBytes() {
    return Math.min(usage.maxBytes(), getBudgetBytes());
  }

  /** Returns the smallest budget with which the log keeps everything that it must keep. */
  long getRequiredBytes() {
    return SpaceDivision.computeRequiredBytes(usage.maxBytes(), getBudgetBytes(), usage.pinnedBytes());
  }

  /**
   * Returns whether a sharing log would reach its eviction threshold with this budget before a silent upload times out.
   * A log that refuses appends has nobody left to evict.
   */
  boolean isAboutToEvict(long budgetBytes) {
    return usage.maxBytes() == 0 && !isUnavailable() && usage.appendBytesPerSecond() > 0
        && usage.pinnedBytes() < 0.94 * (double) usage.budgetBytes()
        && usage.pinnedBytes() + (double) usage.appendBytesPerSecond() * UPLOAD_TIMEOUT_SECONDS > 0.9
            * (double) budgetBytes;
  }

  /** Returns what aborting the silent uploads would free for other logs. The space within max-bytes is not shared. */
  long getReclaimableBytes() {
    return isUnavailable() ? 0
        : Math.clamp(usage.budgetBytes() - usage.maxBytes(), 0, usage.silentUploadBytes());
  }

  /** {@code shortageBytes} is what the log's nodes lack; a fixed log releases it from its excess. */
  SpaceDivision.Claim toClaim(List<Integer> nodeIds, long shortageBytes, long nanoTime) {
    if (isUnavailable()) {
      long bytes = getOccupiedBytes();
      return new SpaceDivision.Claim(entry.getName(), nodeIds, bytes, bytes, bytes, 0, 0, 0, 0,
          SpaceDivision.Certainty.UNAVAILABLE, 0);
    }
    long releasedBytes = usage.maxBytes() == 0 ? 0 : Math.min(shortageBytes, getExcessBytes());
    long maxBytes = releasedBytes == 0
        ? usage.maxBytes()
        : Math.max(usage.budgetBytes() - releasedBytes,
            SpaceDivision.computeRequiredBytes(0, usage.budgetBytes(), usage.pinnedBytes()));
    return new SpaceDivision.Claim(entry.getName(), nodeIds, maxBytes, usage.budgetBytes(), getOccupiedBytes(),
        usage.usedBytes(), usage.pinnedBytes(), peakPinnedBytes, usage.appendBytesPerSecond(),
        nanoTime - peakUnknownUntilNanos < 0 ? SpaceDivision.Certainty.PEAK_UNKNOWN : SpaceDivision.Certainty.COMPLETE,
        usage.requestedBytes());
  }
}
