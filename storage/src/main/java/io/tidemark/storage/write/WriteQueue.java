package io.tidemark.storage.write;

import io.tidemark.storage.fs.AsyncWriter;
import io.tidemark.storage.io.SerialExecutor;
import io.tidemark.storage.io.TaskScope;
import io.tidemark.storage.shared.SharedSegments;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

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
  private @Nullable AsyncWriter asyncWriter;
  /** With an {@link AsyncWriter}, whether a batch is in progress. The event loop then starts the next. */
  private boolean writing;

  public WriteQueue(TaskScope scope, Executor writeExecutor, LogWriter writer, SharedSegments sharedSegments) {
    this.sharedSegments = sharedSegments;
    this.scope = scope;
    // On a busy disk other logs may be waiting for the thread, and a later batch is a larger one; see
    // journal/measurements/61-many-logs-under-overload.md.
    executor = new SerialExecutor(writeExecutor, () -> !sharedSegments.isDiskBusy());
    this.writer = writer;
  }

  /** Passes later batches that only extend a segment to {@code newWriter}. Call it before the first flush. */
  public void setAsyncWriter(AsyncWriter newWriter) {
    asyncWriter = newWriter;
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
    passToWriter(List.of(writeBack));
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
    passToWriter(unstarted);
    unstarted.clear();
  }

  private void passToWriter(List<WriteOperation> operations) {
    boolean needsTask = addToNextBatch(operations);
    if (asyncWriter != null) {
      startNextBatch(asyncWriter);
    } else if (needsTask) {
      scope.submitTask(executor, this::writeBatch);
    }
  }

  private void startNextBatch(AsyncWriter loopWriter) {
    if (writing || started.isEmpty() || scope.isStopped()) {
      return;
    }
    writing = true;
    Runnable onWritten = () -> {
      writing = false;
      startNextBatch(loopWriter);
    };
    if (loopWriter.hasCapacity() && writer.canStartBatch(started)) {
      startAsyncBatch(loopWriter, onWritten);
    } else {
      scope.submitTask(executor, () -> {
        writeBatch();
        scope.postCallback(onWritten);
      });
    }
  }

  private void startAsyncBatch(AsyncWriter loopWriter, Runnable onWritten) {
    List<WriteOperation> batch = takeStarted();
    scope.submitTask(Runnable::run, () -> {
      writer.startBatch(batch, loopWriter, failure -> {
        sharedSegments.addPrivateFlushes(-1);
        if (failure == null) {
          onWritten.run();
        } else {
          scope.reportFailure(failure);
        }
        scope.releaseReference();
      });
      scope.acquireReference();
      sharedSegments.addPrivateFlushes(1);
    }, () -> batch.forEach(WriteOperation::releaseEntries));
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
    sharedSegments.addPrivateFlushes(1);
    try {
      writer.writeBatch(batch);
    } finally {
      sharedSegments.addPrivateFlushes(-1);
      batch.forEach(WriteOperation::releaseEntries);
    }
  }

  /** Returns whether the caller must submit a task. */
  private synchronized boolean addToNextBatch(List<WriteOperation> operations) {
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
