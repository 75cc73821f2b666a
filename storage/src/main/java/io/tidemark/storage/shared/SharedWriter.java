package io.tidemark.storage.shared;

import io.tidemark.core.log.Entry;
import io.tidemark.storage.fs.DiskFullException;
import io.tidemark.storage.io.SerialExecutor;
import io.tidemark.storage.io.StorageContext;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes and flushes all requests that arrived during its previous flush, in their order. Thread-safe. */
final class SharedWriter {
  /**
   * Consecutive entries of one log, which the caller retains until {@code onDone}.
   *
   * @param onDone called on the writer's thread with null once they are durable and indexed, or else with the failure
   */
  record Request(SharedLogIndex index, int epoch, List<Entry> entries, Consumer<@Nullable IOException> onDone) {
    long computeSizeBytes() {
      return Entry.sumSizes(entries) + (long) entries.size() * SharedSegment.RECORD_PREFIX_BYTES;
    }
  }

  private final StorageContext context;
  private final SharedSegmentPool pool;
  private final long segmentBytes;
  private final Runnable onSegmentSealed;
  private final Runnable onFailure;
  private final Executor executor;

  private List<Request> queued = new ArrayList<>();
  private volatile boolean writing;
  private @Nullable SharedSegmentAppender appender;

  SharedWriter(StorageContext context, SharedSegmentPool pool, long segmentBytes, Runnable onSegmentSealed,
      Runnable onFailure) {
    this.context = context;
    this.pool = pool;
    this.segmentBytes = segmentBytes;
    this.onSegmentSealed = onSegmentSealed;
    this.onFailure = onFailure;
    // Many logs wait for each of these flushes, so they never queue behind the segment writes of one.
    executor = new SerialExecutor(context.writeExecutor(), () -> true);
  }

  boolean isWriting() {
    return writing;
  }

  void addRequest(Request request) {
    if (queueRequest(request)) {
      executor.execute(this::writeQueuedRequests);
    }
  }

  /** No request may be unfinished. */
  void closeFile() throws IOException {
    SharedSegmentAppender current = appender;
    appender = null;
    if (current != null) {
      current.close();
    }
  }

  /** Returns whether the caller must submit a task. */
  private synchronized boolean queueRequest(Request request) {
    queued.add(request);
    if (queued.size() > 1) {
      return false;
    }
    writing = true;
    return true;
  }

  private synchronized List<Request> takeRequests() {
    List<Request> requests = queued;
    queued = new ArrayList<>(requests.size());
    return requests;
  }

  private synchronized void finishBatch() {
    writing = !queued.isEmpty();
  }

  private void writeQueuedRequests() {
    List<Request> remaining = takeRequests();
    try {
      while (!remaining.isEmpty()) {
        remaining = remaining.subList(writeGroup(remaining), remaining.size());
      }
    } catch (IOException | RuntimeException | Error e) {
      failRequests(remaining,
          e instanceof IOException cause ? cause : new IOException("writing a shared segment failed: " + e, e));
    }
    finishBatch();
  }

  /** Completes the first requests, as far as they fit in one segment, and returns their number. */
  private int writeGroup(List<Request> requests) throws IOException {
    if (appender != null && !hasRoom(appender, requests.getFirst())) {
      sealSegment(false);
    }
    SharedSegmentAppender target = appender != null ? appender : startSegment();
    int position = target.getPosition();
    int count = 0;
    do {
      Request request = requests.get(count++);
      for (Entry entry : request.entries()) {
        target.addEntry(request.index().getLogId(), request.epoch(), entry);
      }
    } while (count < requests.size() && hasRoom(target, requests.get(count)));
    target.flush();
    for (Request request : requests.subList(0, count)) {
      for (Entry entry : request.entries()) {
        request.index().addEntry(target.getSegment(), request.epoch(), entry.header(), position);
        position += SharedSegment.RECORD_PREFIX_BYTES + entry.getSize();
      }
      request.onDone().accept(null);
    }
    return count;
  }

  private boolean hasRoom(SharedSegmentAppender target, Request request) {
    return target.getPosition() + request.computeSizeBytes() <= segmentBytes;
  }

  private SharedSegmentAppender startSegment() throws IOException {
    SharedSegment segment = pool.allocateSegment()
        .orElseThrow(() -> new DiskFullException("the shared segments have reached their limit"));
    try {
      pool.writeHeaderCopy(segment);
      appender = new SharedSegmentAppender(context, segment);
      return appender;
    } catch (IOException e) {
      pool.sealSegment(segment, true);
      throw e;
    }
  }

  private void sealSegment(boolean hasFailed) throws IOException {
    SharedSegment segment = Objects.requireNonNull(appender).getSegment();
    try {
      closeFile();
    } finally {
      pool.sealSegment(segment, hasFailed);
      onSegmentSealed.run();
    }
  }

  /** Records after a failed write could not be recovered, so that segment takes no more. */
  private void failRequests(List<Request> requests, IOException failure) {
    try {
      if (appender != null) {
        sealSegment(true);
      }
    } catch (IOException e) {
      failure.addSuppressed(e);
    }
    onFailure.run();
    for (Request request : requests) {
      request.index().recordUnindexedEnd(request.epoch(),
          request.entries().getLast().header().getTailAfter().bytePosition());
      request.onDone().accept(failure);
    }
  }
}
