package io.tidemark.server.read;

/**
 * What a subscription's event loop knows of its {@link RecordSource}.
 *
 * @param visiblePosition {@link #NO_POSITION} if the source serves no blocks
 */
record SourceState(long visibleOffset, long visiblePosition, boolean isLeader) {
  static final long NO_POSITION = -1;

  static SourceState capture(RecordSource source) {
    return new SourceState(source.getVisibleOffset(),
        source.findBlockSource().map(BlockSource::getVisiblePosition).orElse(NO_POSITION), source.isLeader());
  }
}
