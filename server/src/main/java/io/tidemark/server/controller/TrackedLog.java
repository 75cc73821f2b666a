package io.tidemark.server.controller;

import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.retention.SpaceDivision;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.Response;
import io.tidemark.server.metadata.LogEntry;
import java.util.concurrent.TimeUnit;

/** What the controller knows about one log besides its catalog entry: its leader, its use and its budget. */
final class TrackedLog {
  private static final long PEAK_LIFETIME_NANOS = TimeUnit.HOURS.toNanos(6);

  private LogEntry entry;
  private Response.Usage usage;
  /** Whether {@code usage} is more than the values at the log's creation, or this controller has created it. */
  private boolean known;
  /** Whether no command of an earlier controller can still change the budget. */
  private boolean fenced;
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
  TrackedLog(LogEntry entry, boolean isNew, long nanoTime) {
    this.entry = entry;
    LogDescriptor descriptor = entry.descriptor();
    usage = new Response.Usage(descriptor.initialBudgetBytes(), descriptor.initialSettings().maxBytes(), 0, 0, 0, 0,
        false);
    known = isNew;
    fenced = isNew;
    usageNanos = nanoTime;
    peakNanos = nanoTime;
  }

  LogEntry getEntry() {
    return entry;
  }

  void setEntry(LogEntry newEntry) {
    entry = newEntry;
  }

  Response.Usage getUsage() {
    return usage;
  }

  /** Returns the leader that reported last, or 0. */
  int getLeaderId() {
    return leaderId;
  }

  boolean isKnown() {
    return known;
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

  void recordCommand(Command.SetBudget command) {
    sentToken = command.fencingToken();
    unconfirmedBytes = Math.max(unconfirmedBytes, command.budgetBytes());
  }

  /** Reports and answers overtake each other, so one that precedes a known change of the budget is dropped. */
  void recordUsage(Response.Usage reported, long nanoTime) {
    if (reported.fencingToken() < usage.fencingToken()) {
      return;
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
      peakPinnedBytes = usage.pinnedBytes();
      peakNanos = nanoTime;
    }
  }

  /** Returns what the log may take until a command changes it, as far as that is known. */
  long getOccupiedBytes() {
    return known ? Math.max(unconfirmedBytes, Math.max(usage.budgetBytes(), usage.usedBytes())) : 0;
  }

  /** Returns the smallest budget with which the log keeps everything that it must keep. */
  long getRequiredBytes() {
    return SpaceDivision.computeRequiredBytes(usage.maxBytes(), usage.pinnedBytes());
  }

  SpaceDivision.Claim toClaim() {
    return new SpaceDivision.Claim(entry.getName(), entry.listHosts(), usage.maxBytes(),
        known ? usage.budgetBytes() : 0, getOccupiedBytes(), usage.pinnedBytes(), peakPinnedBytes,
        usage.appendBytesPerSecond());
  }
}
