package io.tidemark.bench.load;

import java.util.function.BooleanSupplier;

/** What one reader does in one log. One thread runs it. */
interface LogTask {
  /** Runs before the load starts. */
  void prepare();

  /** Reads until the appends are done and every acknowledged record has been passed. */
  void readRecords(BooleanSupplier appendsDone) throws InterruptedException;

  boolean isFinished();
}
