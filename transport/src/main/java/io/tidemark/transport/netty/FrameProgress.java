package io.tidemark.transport.netty;

import java.time.Duration;

/** Decides when to report that a large frame is still arriving. Heartbeats and pings wait behind such a frame. */
final class FrameProgress {
  /** A smaller frame is no reason for silence, and anybody may send one before authentication. */
  static final int MIN_FRAME_BYTES = 64 << 10;
  static final long REPORT_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();

  private boolean receiving;
  private long nextReportNanos;

  void onFrameCompleted() {
    receiving = false;
  }

  /** Returns whether to report a read that has left an incomplete frame of {@code frameBytes}, or none with 0. */
  boolean isReportDue(int frameBytes, long nowNanos) {
    if (frameBytes < MIN_FRAME_BYTES || (receiving && nowNanos - nextReportNanos < 0)) {
      return false;
    }
    boolean wasReceiving = receiving;
    receiving = true;
    nextReportNanos = nowNanos + REPORT_INTERVAL_NANOS;
    return wasReceiving;
  }
}
