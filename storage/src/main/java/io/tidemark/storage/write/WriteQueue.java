package io.tidemark.storage.write;

import io.tidemark.storage.io.SerialExecutor;
import io.tidemark.storage.io.TaskScope;
import io.tidemark.storage.shared.SharedSegments;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/** Hands operations from the event loop to the writer, which takes all that arrived during its previous batch. */
public final class WriteQueue implements Closeable {
  private final TaskScope scope;
  private final Executor executor;
  private final LogWriter writer;
  private final SharedSegments sharedSegments;
  /** Operations that no flush has started yet; used only on the event loop. */
  private final List<WriteOperation> unstarted = new ArrayList<>();
  private List<WriteOperation> started = new ArrayList<>();
  private boolean suspended;

  public WriteQueue(TaskScope scope, Executor writeExecutor, LogWriter writer, SharedSegments sharedSegments) {
    this.sharedSegments = sharedSegments;
    this.scope = scope;
    // On a busy disk other logs may be waiting for the thread, and a later batch is a larger one; see
    // journal/measurements/61-many-logs-under-overload.md.
    executor = new SerialExecutor(writeExecutor, () -> !sharedSegments.isDiskBusy());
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
    startOperations();
  }

  /** Starts a write-back after the started operations, even while later ones are suspended. */
  void startWriteBack(WriteOperation.WriteBack writeBack) {
    if (addStarted(List.of(writeBack))) {
      scope.submitTask(executor, this::writeBatch);
    }
  }

  /** Keeps the operations of later flushes from starting until {@link #resumeWrites}. */
  void suspendWrites() {
    suspended = true;
  }

  void resumeWrites() {
    suspended = false;
    startOperations();
  }

  private void startOperations() {
    if (suspended || unstarted.isEmpty()) {
      return;
    }
    boolean needsTask = addStarted(unstarted);
    unstarted.clear();
    if (needsTask) {
      scope.submitTask(executor, this::writeBatch);
    }
  }

  /** Discards the remaining operations, after the scope has stopped and its tasks have ended. */
  @Override
  public void close() throws IOException {
    unstarted.forEach(WriteOperation::releaseEntries);
    takeStarted().forEach(WriteOperation::releaseEntries);
    writer.close();
  }

  private void writeBatch() throws IOException {
    List<WriteOperation> batch = takeStarted();
    try {
      sharedSegments.runPrivateFlush(() -> writer.writeBatch(batch));
    } finally {
      batch.forEach(WriteOperation::releaseEntries);
    }
  }

  /** Returns whether the caller must submit a task. */
  private synchronized boolean addStarted(List<WriteOperation> operations) {
    boolean needsTask = started.isEmpty();
    started.addAll(operations);
    return needsTask;
  }

  private synchronized List<WriteOperation> takeStarted() {
    List<WriteOperation> batch = started;
    started = new ArrayList<>();
    return batch;
  }
}
