package io.tidemark.protocol.record;

import java.util.concurrent.Semaphore;

/**
 * Limits the threads of this process that work on the decompressed form of a batch that may be large. Each needs up to
 * four times the largest batch, and the size is known only after the decompression. A holder must wait for nothing.
 */
public final class LargeBatchPermits {
  /** One for each 256 MiB of heap. */
  public static final int PERMIT_COUNT = (int) Math.max(1, Math.min(64, Runtime.getRuntime().maxMemory() >> 28));
  private static final Semaphore PERMITS = new Semaphore(PERMIT_COUNT, true);

  private LargeBatchPermits() {}

  /** Blocks until a permit is free. */
  public static void acquirePermit() {
    PERMITS.acquireUninterruptibly();
  }

  public static void releasePermit() {
    PERMITS.release();
  }
}
