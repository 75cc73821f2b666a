package io.tidemark.core.watermark;

import io.tidemark.protocol.model.LogPosition;

/** The prefix of the log that is known to be durable on a majority. A replica need not hold all of it. */
public record CommitPoint(LogPosition position) {
  public long getIndex() {
    return position.index();
  }
}
