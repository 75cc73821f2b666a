package io.tidemark.server.runtime;

/** Decides when the JVM warms up the code of a leader. May be called from any thread. */
public interface WarmUpControl {
  /** Never warms up. */
  WarmUpControl NONE = new WarmUpControl() {
    @Override
    public void countRecords(int recordCount) {}

    @Override
    public boolean isRunning() {
      return false;
    }
  };

  /** Counts the records of an entry that has arrived from another node. */
  void countRecords(int recordCount);

  /** Returns whether the warm-up has started and not yet ended. */
  boolean isRunning();
}
