package io.tidemark.server.quota;

import io.tidemark.protocol.model.Quota;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;

/**
 * Counts the bytes of one user in one direction, and limits their rate. A transfer waits until the bytes that were
 * charged before it are paid for, so transfers pass in the order of their tickets whatever their size. Thread-safe.
 */
public final class TokenBucket {
  private static final double NANOS_PER_SECOND = 1e9;
  /** The unused time that a user may save. */
  private static final double BURST_SECONDS = 1;

  private final LongSupplier getRate;
  private final LongSupplier getNanoTime;
  private final LongAdder transferredBytes = new LongAdder();
  private final LongAdder throttledNanos = new LongAdder();
  private long chargedBytes;
  /** The bytes that may be charged before a transfer has to wait; negative while the user is in debt. */
  private double balanceBytes = Double.POSITIVE_INFINITY;
  private long refillNanos;

  TokenBucket(LongSupplier getRate, LongSupplier getNanoTime) {
    this.getRate = getRate;
    this.getNanoTime = getNanoTime;
    refillNanos = getNanoTime.getAsLong();
  }

  /** Returns the limit in bytes per second, or {@link Quota#UNLIMITED}. */
  public long getRate() {
    return getRate.getAsLong();
  }

  public long getTransferredBytes() {
    return transferredBytes.sum();
  }

  /** Returns the sum of the waits of all connections and subscriptions. */
  public long getThrottledNanos() {
    return throttledNanos.sum();
  }

  /** Returns how long a transfer that starts now would wait. */
  public long computeDelayNanos() {
    return isLimited() ? computeDelayNanos(chargeBytes(0)) : 0;
  }

  /** Counts bytes that were transferred without a ticket of their own. Later transfers wait for them. */
  public void recordTransfer(long sizeBytes) {
    countTransfer(sizeBytes);
    if (isLimited()) {
      chargeBytes(sizeBytes);
    }
  }

  /** Returns the ticket of a transfer of {@code sizeBytes}. */
  public synchronized long chargeBytes(long sizeBytes) {
    refillBalance();
    long ticket = chargedBytes;
    chargedBytes += sizeBytes;
    balanceBytes -= sizeBytes;
    return ticket;
  }

  /** Returns how long the holder of {@code ticket} has yet to wait at the current rate. */
  public synchronized long computeDelayNanos(long ticket) {
    long rate = refillBalance();
    double debtBytes = -balanceBytes - (double) (chargedBytes - ticket);
    return debtBytes <= 0 ? 0 : (long) Math.ceil(debtBytes / (double) rate * NANOS_PER_SECOND);
  }

  public void countThrottledTime(long nanos) {
    throttledNanos.add(nanos);
  }

  boolean isLimited() {
    return getRate() != Quota.UNLIMITED;
  }

  /** Counts bytes for the metrics only. */
  void countTransfer(long sizeBytes) {
    transferredBytes.add(sizeBytes);
  }

  /** Charges {@code sizeBytes} unless the debt exceeds {@code maxDebtNanos}. */
  synchronized boolean tryCharge(long sizeBytes, long maxDebtNanos) {
    if (computeDelayNanos() > maxDebtNanos) {
      return false;
    }
    chargeBytes(sizeBytes);
    return true;
  }

  /** Returns the charge of a transfer that did not happen. */
  synchronized void refundBytes(long sizeBytes) {
    balanceBytes += sizeBytes;
  }

  /** Returns the rate that it applied. */
  private long refillBalance() {
    long rate = getRate();
    long nowNanos = getNanoTime.getAsLong();
    double elapsedSeconds = (double) (nowNanos - refillNanos) / NANOS_PER_SECOND;
    balanceBytes = rate == Quota.UNLIMITED
        ? Double.POSITIVE_INFINITY
        : Math.min(balanceBytes + elapsedSeconds * (double) rate, BURST_SECONDS * (double) rate);
    refillNanos = nowNanos;
    return rate;
  }
}
