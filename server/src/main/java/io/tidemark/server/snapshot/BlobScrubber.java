package io.tidemark.server.snapshot;

import io.netty.buffer.ByteBuf;
import io.tidemark.server.service.ReplicaAccess;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/** Reads every blob, after each start and then periodically, so that damage is repaired before a reader needs it. */
public final class BlobScrubber {
  private static final int STEP_BYTES = 256 << 10;
  private static final long PASS_INTERVAL_NANOS = TimeUnit.HOURS.toNanos(1);

  private final ReplicaAccess replica;
  private final BlobReconciler reconciler;
  private final Deque<String> remainingNames = new ArrayDeque<>();
  private long position;
  private long nextStepNanos;
  private boolean reading;

  public BlobScrubber(ReplicaAccess replica, BlobReconciler reconciler) {
    this.replica = replica;
    this.reconciler = reconciler;
    nextStepNanos = replica.getNanoTime();
  }

  /** Reads at most one step. It waits until the replica serves reads, so that it does not slow down recovery. */
  public void continueScrub(Runnable requestNextTurn) {
    long bytesPerSecond = replica.context().config().scrubBytesPerSecond();
    if (reading || bytesPerSecond == 0) {
      return;
    }
    boolean isDue = replica.getNanoTime() - nextStepNanos >= 0;
    if (!isDue || !replica.getRaft().canServeReads()) {
      if (isDue || !remainingNames.isEmpty()) {
        requestNextTurn.run();
      }
      return;
    }
    if (remainingNames.isEmpty()) {
      remainingNames.addAll(replica.getBlobStore().listBlobs().reversed());
    }
    if (remainingNames.isEmpty()) {
      nextStepNanos = replica.getNanoTime() + PASS_INTERVAL_NANOS;
      return;
    }
    reading = true;
    String name = remainingNames.getFirst();
    replica.getBlobStore().scrubBlob(name, position, STEP_BYTES, reconciler.detectDamage(name, content -> {
      reading = false;
      int byteCount = content.map(ByteBuf::readableBytes).orElse(0);
      position += byteCount;
      if (byteCount < STEP_BYTES) {
        remainingNames.removeFirst();
        position = 0;
      }
      nextStepNanos = replica.getNanoTime()
          + (remainingNames.isEmpty() ? PASS_INTERVAL_NANOS : TimeUnit.SECONDS.toNanos(byteCount) / bytesPerSecond);
      if (!remainingNames.isEmpty()) {
        requestNextTurn.run();
      }
    }));
  }
}
