package io.tidemark.cli.admin;

import io.tidemark.cli.command.Output;
import io.tidemark.client.ProgressListener;
import io.tidemark.protocol.Units;
import java.util.concurrent.TimeUnit;

/** Shows the progress of a transfer on a terminal, and nothing elsewhere. */
final class ProgressLine implements ProgressListener, AutoCloseable {
  private static final long REFRESH_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Output output;
  private final boolean enabled;
  private long refreshedNanos = System.nanoTime();

  ProgressLine(Output output) {
    this.output = output;
    this.enabled = output.isTerminal();
  }

  @Override
  public void onProgress(long transferredBytes, long totalBytes) {
    if (enabled && System.nanoTime() - refreshedNanos >= REFRESH_NANOS) {
      refreshedNanos = System.nanoTime();
      output.printProgress(Units.formatSize(transferredBytes) + " of " + Units.formatSize(totalBytes) + " ("
          + 100 * transferredBytes / Math.max(1, totalBytes) + "%)");
    }
  }

  @Override
  public void close() {
    if (enabled) {
      output.printProgress("");
    }
  }
}
