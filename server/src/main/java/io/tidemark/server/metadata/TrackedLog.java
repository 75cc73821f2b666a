package io.tidemark.server.metadata;

import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.retention.Budget;
import io.tidemark.core.retention.SpaceDivision;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.Response;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** What the controller knows about the budget of one existing log. */
final class TrackedLog {
  private static final long PEAK_LIFETIME_NANOS = TimeUnit.HOURS.toNanos(6);

  private final LogDescriptor descriptor;
  private final Response.LogLocation location;
  private Response.Usage usage;
  /** Whether no command of an earlier controller can still change the budget. */
  private boolean fenced;
  private boolean responsive;
  private long sentToken;
  /** The highest budget in a command that may yet be applied, or 0. */
  private long unconfirmedBytes;
  private long peakPinnedBytes;
  private long peakNanos;
  private long nextPollNanos;

  /** {@code isNew} tells that this controller reserved the log's initial budget. */
  TrackedLog(LogDescriptor descriptor, Response.LogLocation location, boolean isNew, long nanoTime) {
    this.descriptor = descriptor;
    this.location = location;
    usage = new Response.Usage(descriptor.initialBudgetBytes(), descriptor.initialSettings().maxBytes(), 0, 0, 0, 0,
        false);
    fenced = isNew;
    peakNanos = nanoTime;
    nextPollNanos = nanoTime;
  }

  Response.LogLocation getLocation() {
    return location;
  }

  boolean isFenced() {
    return fenced;
  }

  boolean isPollDue(long nanoTime) {
    return nanoTime - nextPollNanos >= 0;
  }

  /** Returns whether a change is under way, so that the next round should follow soon. */
  boolean isSettling() {
    return responsive && unconfirmedBytes > 0;
  }

  void recordSilence(long pollNanos) {
    responsive = false;
    nextPollNanos = pollNanos;
  }

  void recordUsage(Response.Usage reported, long nanoTime, long intervalNanos) {
    usage = reported;
    responsive = true;
    if (sentToken != 0 && usage.fencingToken() == sentToken) {
      fenced = true;
      unconfirmedBytes = 0;
    }
    if (usage.pinnedBytes() >= peakPinnedBytes || nanoTime - peakNanos > PEAK_LIFETIME_NANOS) {
      peakPinnedBytes = usage.pinnedBytes();
      peakNanos = nanoTime;
    }
    // A log that was shrunk below its use frees the difference with its next cut, for which another log may wait.
    boolean isCutting = usage.usedBytes() > usage.budgetBytes() && usage.pinnedBytes() < usage.budgetBytes();
    nextPollNanos = nanoTime + (isCutting ? 0 : intervalNanos);
  }

  /** A log that does not answer keeps its space. One whose budget is unknown may hold all of it. */
  SpaceDivision.Claim toClaim() {
    long occupiedBytes = Math.max(unconfirmedBytes, Math.max(usage.budgetBytes(), usage.usedBytes()));
    return new SpaceDivision.Claim(descriptor.name(), descriptor.voters(), usage.maxBytes(), usage.budgetBytes(),
        fenced ? occupiedBytes : Budget.MAX_BYTES, usage.pinnedBytes(), peakPinnedBytes, usage.appendBytesPerSecond());
  }

  /** Returns the command that brings the log in line with {@code allocation}, if it needs one and can take it. */
  Optional<Command.SetBudget> prepareCommand(SpaceDivision.Allocation allocation, long fencingToken, long nanoTime) {
    long budgetBytes = fenced ? allocation.nextBytes() : usage.budgetBytes();
    if (!responsive || fenced && unconfirmedBytes == 0 && budgetBytes == usage.budgetBytes()
        && allocation.canGrow() == usage.canGrow()) {
      return Optional.empty();
    }
    sentToken = fencingToken;
    unconfirmedBytes = Math.max(unconfirmedBytes, budgetBytes);
    nextPollNanos = nanoTime;
    return Optional.of(new Command.SetBudget(budgetBytes, fencingToken, allocation.canGrow()));
  }
}
