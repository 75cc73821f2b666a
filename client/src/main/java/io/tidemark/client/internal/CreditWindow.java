package io.tidemark.client.internal;

import java.util.concurrent.atomic.AtomicLong;

/** Bounds the bytes that a subscription holds or may still be sent. Used on the event loop, except where noted. */
final class CreditWindow {
  private static final int STEPS_PER_WINDOW = 4;

  private final int windowBytes;
  private final AtomicLong returnedBytes = new AtomicLong();
  /** The bytes that were delivered and not yet released. */
  private long heldBytes;
  /** The credit of the current replica, counting frames in transit as unsent. Negative after a large frame. */
  private long creditBytes;

  CreditWindow(int windowBytes) {
    this.windowBytes = windowBytes;
  }

  /** Returns the initial credit of the next replica, which replaces that of the previous one. */
  int resetCredit() {
    creditBytes = Math.max(windowBytes - heldBytes, 1);
    return (int) creditBytes;
  }

  /** Returns what the listener leaves of {@code windowCount} windows. */
  long computeFreeBytes(int windowCount) {
    return Math.max(0, (long) windowCount * windowBytes - heldBytes);
  }

  /** Returns whether the listener has used most of what it was given. */
  boolean isListenerCurrent() {
    return heldBytes - returnedBytes.get() < windowBytes / 2;
  }

  void recordDelivery(int byteCount) {
    creditBytes -= byteCount;
    heldBytes += byteCount;
  }

  /** Records that delivered bytes were used, and returns whether {@link #releaseReturnedBytes} is due. Any thread. */
  boolean returnBytes(int byteCount) {
    int stepBytes = windowBytes / STEPS_PER_WINDOW;
    long previousBytes = returnedBytes.getAndAdd(byteCount);
    return previousBytes < stepBytes && previousBytes + byteCount >= stepBytes;
  }

  void releaseReturnedBytes() {
    heldBytes -= returnedBytes.getAndSet(0);
  }

  /** Raises the replica's credit to the free part of the window, and returns by how much. */
  int refillCredit() {
    int grantedBytes = (int) Math.max(0, windowBytes - heldBytes - creditBytes);
    creditBytes += grantedBytes;
    return grantedBytes;
  }
}
