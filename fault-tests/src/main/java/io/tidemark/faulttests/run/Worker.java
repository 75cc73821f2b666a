package io.tidemark.faulttests.run;

import java.util.function.BooleanSupplier;

/** A part of the workload. One thread repeats its step, whether or not the previous one failed. */
interface Worker {
  /** Runs for a few seconds at most, and returns early once {@code isRunning} is false. */
  void runStep(RecordingClient client, BooleanSupplier isRunning) throws InterruptedException;
}
