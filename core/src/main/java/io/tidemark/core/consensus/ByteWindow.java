package io.tidemark.core.consensus;

import io.tidemark.protocol.Trial;
import java.util.ArrayDeque;
import java.util.Deque;

/** Counts the bytes of entries that were sent and are not yet confirmed. */
final class ByteWindow {
  private record Span(long lastIndex, long sizeBytes, long sentNanos) {}

  private final Deque<Span> spans = new ArrayDeque<>();
  private long sizeBytes;
  private long confirmedBytes;

  long getSizeBytes() {
    return sizeBytes;
  }

  long getConfirmedBytes() {
    return confirmedBytes;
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

  void trace(String name, long index, long now) {
    for (Span span : spans) {
      if (!Trial.ENABLED || span.lastIndex() > index) {
        break;
      }
      Trial.record(name, now - span.sentNanos());
    }
  }

  void confirmUpTo(long index) {
    while (!spans.isEmpty() && spans.getFirst().lastIndex() <= index) {
      long spanBytes = spans.removeFirst().sizeBytes();
      sizeBytes -= spanBytes;
      confirmedBytes += spanBytes;
    }
  }
}
