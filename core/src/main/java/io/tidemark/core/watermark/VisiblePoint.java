package io.tidemark.core.watermark;

import io.tidemark.core.log.LogTail;

/** The prefix of the log that one replica knows to be committed, holds and has applied. Only it is served. */
public record VisiblePoint(LogTail tail) {
  public long getIndex() {
    return tail.getIndex();
  }

  public long getOffset() {
    return tail.getEndOffset();
  }
}
