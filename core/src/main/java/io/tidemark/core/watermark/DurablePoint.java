package io.tidemark.core.watermark;

import io.tidemark.protocol.model.LogPosition;

/** The prefix of the log that one replica has flushed. It may be above or below the commit point. */
public record DurablePoint(LogPosition position) {
  public long getIndex() {
    return position.index();
  }
}
