package io.tidemark.server.runtime;

/**
 * Assigns work to the event loops of a node, by index. The loops form a ring: those after a log's own loop serve its
 * producers, and those before it write to its busy peer connections.
 */
public record LoopLayout(int loopCount) {
  private static final int MAX_INGEST_LOOPS = io.tidemark.protocol.X.INGEST;
  private static final int MAX_OFFLOAD_LOOPS = 5;

  /** Returns the loop that owns the log's replica. */
  public int getLogLoopIndex(long logId) {
    return Math.floorMod(logId, loopCount);
  }

  /**
   * Returns the loop for a connection that appends to the log while the log's own loop is busy. Few
   * are used, so that one wakeup serves the acknowledgements of many connections.
   */
  public int getIngestLoopIndex(long logId, int connectionNumber) {
    int distance = 1 + Math.floorMod(connectionNumber, limitToOtherLoops(MAX_INGEST_LOOPS));
    return Math.floorMod(getLogLoopIndex(logId) + distance, loopCount);
  }

  /** Returns the loop that writes to a busy connection from loop {@code logLoopIndex} to node {@code receiverId}. */
  public int getOffloadLoopIndex(int logLoopIndex, int receiverId) {
    int distance = 1 + receiverId % limitToOtherLoops(MAX_OFFLOAD_LOOPS);
    return Math.floorMod(logLoopIndex - distance, loopCount);
  }

  private int limitToOtherLoops(int maxCount) {
    return Math.clamp(loopCount - 1, 1, maxCount);
  }
}
