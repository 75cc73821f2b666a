package io.tidemark.transport.netty;

import io.tidemark.transport.MemoryQuota;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reserves the memory of a large incoming frame once its first part has arrived, and stops reading until that is
 * granted. A frame is reserved whole, so frames cannot wait for each other. While the unreserved buffers of all
 * connections exceed their limit, a frame is reserved as soon as its size is known, so that it waits in its socket.
 * Used on the connection's event loop.
 *
 * <p>
 * Once a peer has closed or reset its connection, the epoll channel reads all its input even without auto-read. Such
 * a frame is completed while the unreserved buffers are within their limit, and is discarded otherwise.
 */
final class FrameAdmission {
  /** A frame is buffered without a reservation until this much of it has arrived. */
  static final int MAX_UNRESERVED_BYTES = 32 << 10;
  /** Commands and small batches fit, so a flood of large frames does not delay their senders. */
  private static final int MAX_UNCHECKED_BYTES = 8 << 10;
  private static final int CONTENDED_READ_BYTES = 16 << 10;
  private static final int MIN_READ_BYTES = 1 << 10;

  private final Supplier<@Nullable MemoryQuota> getQuota;
  private final IntPredicate acceptsFrame;
  private final Runnable onWaitingChanged;
  private final Runnable onStalled;
  private final AtomicLong receivedBytes = new AtomicLong();
  private MemoryQuota.@Nullable Reservation reservation;
  /** The size of the current frame while the listener does not accept it, or 0. */
  private int deferredFrameBytes;
  private int unreservedBytes;
  private @Nullable MemoryQuota chargedQuota;
  /** Whether the current read started although the frame waits and the unreserved buffers exceed their limit. */
  private boolean isExcessRead;
  private int excessBytes;

  /** {@code onWaitingChanged} and {@code onStalled} are called on any thread. */
  FrameAdmission(Supplier<@Nullable MemoryQuota> getQuota, IntPredicate acceptsFrame, Runnable onWaitingChanged,
      Runnable onStalled) {
    this.acceptsFrame = acceptsFrame;
    this.getQuota = getQuota;
    this.onWaitingChanged = onWaitingChanged;
    this.onStalled = onStalled;
  }

  /** Returns whether the current frame may have a buffer ahead of its {@code arrivedBytes}. */
  boolean admitFrame(int frameBytes, int arrivedBytes) {
    MemoryQuota quota = getQuota.get();
    if (quota == null) {
      return true;
    }
    if (reservation == null && (arrivedBytes >= MAX_UNRESERVED_BYTES
        || frameBytes > MAX_UNCHECKED_BYTES && !quota.hasUnreservedRoom())) {
      if (!acceptsFrame.test(frameBytes)) {
        deferredFrameBytes = frameBytes;
        onWaitingChanged.run();
        return false;
      }
      deferredFrameBytes = 0;
      MemoryQuota.Reservation requested = quota.reserve(frameBytes);
      reservation = requested;
      requested.runWhenGranted(() -> requested.watchProgress(receivedBytes::get, onStalled));
      if (!requested.isGranted()) {
        onWaitingChanged.run();
        requested.runWhenGranted(onWaitingChanged);
      }
    }
    return reservation != null && reservation.isGranted();
  }

  /** Offers the listener the frame that it has not accepted, if there is one. */
  void retryDeferredFrame() {
    if (deferredFrameBytes > 0) {
      admitFrame(deferredFrameBytes, MAX_UNRESERVED_BYTES);
    }
  }

  /** Counts the buffer of a frame that is not admitted, or 0 once it is. */
  void setUnreservedBytes(int sizeBytes) {
    MemoryQuota quota = unreservedBytes == 0 ? getQuota.get() : chargedQuota;
    if (quota != null && sizeBytes != unreservedBytes) {
      quota.addUnreservedBytes(sizeBytes - unreservedBytes);
      chargedQuota = quota;
      unreservedBytes = sizeBytes;
    }
  }

  /** Returns the limit of the next read, whose frame may have to wait with all that was read. */
  int getMaxReadBytes() {
    MemoryQuota quota = reservation != null && reservation.isGranted() ? null : getQuota.get();
    if (quota == null) {
      return Integer.MAX_VALUE;
    }
    return !quota.hasUnreservedRoom() ? MIN_READ_BYTES : quota.hasWaiters() ? CONTENDED_READ_BYTES : Integer.MAX_VALUE;
  }

  /** Returns whether the socket must not be read. */
  boolean isWaiting() {
    return deferredFrameBytes > 0 || (reservation != null && !reservation.isGranted());
  }

  void recordReadStart() {
    isExcessRead = chargedQuota != null && isWaiting() && !chargedQuota.hasUnreservedRoom();
  }

  void recordInput(int byteCount) {
    receivedBytes.addAndGet(byteCount);
    if (isExcessRead) {
      excessBytes += byteCount;
      // An open connection reads on only to complete a TLS record, which has at most 16 KiB.
      if (excessBytes > MAX_UNRESERVED_BYTES) {
        onStalled.run();
      }
    }
  }

  /** Call this when the current frame has been delivered or discarded. */
  void releaseFrame() {
    boolean wasWaiting = isWaiting();
    deferredFrameBytes = 0;
    excessBytes = 0;
    setUnreservedBytes(0);
    if (reservation != null) {
      reservation.close();
      reservation = null;
    }
    if (wasWaiting) {
      onWaitingChanged.run();
    }
  }
}
