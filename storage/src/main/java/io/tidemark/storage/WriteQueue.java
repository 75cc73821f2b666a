package io.tidemark.storage;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/** Hands operations from the event loop to the writer, which takes all that arrived during its previous batch. */
final class WriteQueue implements Closeable {
  /** Consecutive batches stay on one thread, which saves a wakeup each. After this many, other logs get the thread. */
  private static final int MAX_BATCHES_PER_TASK = 8;

  private final TaskScope scope;
  private final Executor executor;
  private final LogWriter writer;
  private final WriteAheadLog wal;
  /** Operations that no flush has started yet; used only on the event loop. */
  private final List<WriteOperation> unstarted = new ArrayList<>();
  private List<WriteOperation> started = new ArrayList<>();
  /** Whether a task is queued or running that will take {@code started}. */
  private boolean taskSubmitted;

  WriteQueue(TaskScope scope, Executor writeExecutor, LogWriter writer, WriteAheadLog wal) {
    this.wal = wal;
    this.scope = scope;
    this.executor = writeExecutor;
    this.writer = writer;
  }

  void addOperation(WriteOperation operation) {
    if (scope.isStopped()) {
      operation.releaseEntries();
    } else {
      unstarted.add(operation);
    }
  }

  /** Starts the queued operations, followed by a flush. */
  void flush(Runnable onDurable) {
    if (scope.isStopped()) {
      return;
    }
    unstarted.add(new WriteOperation.Flush(onDurable));
    boolean needsTask = addStarted(unstarted);
    unstarted.clear();
    if (needsTask) {
      scope.submitTask(executor, this::writeBatches);
    }
  }

  /** Discards the remaining operations, after the scope has stopped and its tasks have ended. */
  @Override
  public void close() throws IOException {
    unstarted.forEach(WriteOperation::releaseEntries);
    takeStarted().forEach(WriteOperation::releaseEntries);
    writer.close();
  }

  private void writeBatches() throws IOException {
    for (int count = 0; count < MAX_BATCHES_PER_TASK && !scope.isStopped(); count++) {
      List<WriteOperation> batch = takeStarted();
      if (batch.isEmpty()) {
        return;
      }
      writeBatch(batch);
    }
    scope.submitTask(executor, this::writeBatches);
  }

  private void writeBatch(List<WriteOperation> batch) throws IOException {
    try {
      wal.runSegmentFlush(() -> writer.writeBatch(batch));
    } finally {
      batch.forEach(WriteOperation::releaseEntries);
    }
  }

  /** Returns whether the caller must submit a task. */
  private synchronized boolean addStarted(List<WriteOperation> operations) {
    started.addAll(operations);
    boolean needsTask = !taskSubmitted;
    taskSubmitted = true;
    return needsTask;
  }

  private synchronized List<WriteOperation> takeStarted() {
    List<WriteOperation> batch = started;
    started = new ArrayList<>();
    taskSubmitted = !batch.isEmpty();
    return batch;
  }
}
