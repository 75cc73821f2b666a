package io.tidemark.core.consensus;

import java.util.ArrayDeque;
import java.util.Deque;

/** Counts the bytes of entries that were sent and are not yet confirmed. */
final class ByteWindow {
  private record Span(long lastIndex, long sizeBytes, long sentNanos) {}

  private final Deque<Span> spans = new ArrayDeque<>();
  private long sizeBytes;
  private long confirmedBytes;
  private long confirmedBytesAtReset;

  long getSizeBytes() {
    return sizeBytes;
  }

  long getConfirmedBytes() {
    return confirmedBytes;
  }

  /** Returns the bytes that were confirmed since the last {@link #reset}. */
  long getRecentlyConfirmedBytes() {
    return confirmedBytes - confirmedBytesAtReset;
  }

  /** Forgets all spans. They may be lost, so they say nothing about the link. */
  void reset() {
    spans.clear();
    sizeBytes = 0;
    confirmedBytesAtReset = confirmedBytes;
  }

  /** The window must not be empty. */
  long getOldestSentNanos() {
    return spans.getFirst().sentNanos();
  }

  /** Forgets the spans that end after {@code index}, which will be sent again. */
  void truncateAfter(long index) {
    while (!spans.isEmpty() && spans.getLast().lastIndex() > index) {
      sizeBytes -= spans.removeLast().sizeBytes();
    }
  }

  void addSpan(long lastIndex, long spanBytes, long sentNanos) {
    spans.add(new Span(lastIndex, spanBytes, sentNanos));
    sizeBytes += spanBytes;
  }

  void confirmUpTo(long index) {
    while (!spans.isEmpty() && spans.getFirst().lastIndex() <= index) {
      long spanBytes = spans.removeFirst().sizeBytes();
      sizeBytes -= spanBytes;
      confirmedBytes += spanBytes;
    }
  }
}
