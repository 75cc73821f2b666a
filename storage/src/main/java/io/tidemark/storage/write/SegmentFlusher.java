package io.tidemark.storage.write;

import io.tidemark.storage.io.TaskScope;
import java.io.Flushable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes completed writes durable, while another thread may write later entries. A flush covers only the writes that had
 * completed before it began. Flushes never overlap, because Linux reports an error to only one of them. Thread-safe.
 */
final class SegmentFlusher {
  private final TaskScope scope;
  /** Held during a flush, and until its callbacks are queued. */
  private final Object flushLock = new Object();
  private @Nullable Flushable unflushedFile;
  private List<Runnable> callbacks = new ArrayList<>();
  private boolean running;
  /** Guarded by {@code flushLock}. After a failed flush, a later one can succeed although data is lost. */
  private @Nullable IOException failure;

  SegmentFlusher(TaskScope scope) {
    this.scope = scope;
  }

  /** Records a completed write. The writes to any other file must be durable already. */
  synchronized void recordWrite(Flushable file) {
    unflushedFile = file;
  }

  /** Adds callbacks that wait for all recorded writes. */
  synchronized void addCallbacks(List<Runnable> newCallbacks) {
    callbacks.addAll(newCallbacks);
  }

  /** Returns whether a thread is in {@link #flushUnlessRunning}, and will serve the callbacks added so far. */
  synchronized boolean isRunning() {
    return running;
  }

  /** Flushes until no callback waits. Returns at once if another thread is doing that. */
  void flushUnlessRunning() throws IOException {
    if (tryStartRunning()) {
      while (continueRunning()) {
        flushWrites();
      }
    }
  }

  /** Returns once all recorded writes are durable. */
  void flushWrites() throws IOException {
    synchronized (flushLock) {
      Flushable file;
      List<Runnable> coveredCallbacks;
      synchronized (this) {
        file = unflushedFile;
        coveredCallbacks = callbacks;
        unflushedFile = null;
        callbacks = new ArrayList<>();
      }
      if (failure == null && file != null) {
        try {
          file.flush();
        } catch (IOException e) {
          failure = e;
        }
      }
      if (failure != null) {
        throw failure;
      }
      coveredCallbacks.forEach(scope::postCallback);
    }
  }

  private synchronized boolean tryStartRunning() {
    boolean wasRunning = running;
    running = true;
    return !wasRunning;
  }

  private synchronized boolean continueRunning() {
    running = !callbacks.isEmpty();
    return running;
  }
}
