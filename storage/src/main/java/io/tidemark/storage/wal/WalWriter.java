package io.tidemark.storage.wal;

import io.tidemark.core.log.Entry;
import io.tidemark.storage.io.SerialExecutor;
import io.tidemark.storage.io.StorageContext;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Writes and flushes all requests that arrived during its previous flush, in their order. Thread-safe. */
final class WalWriter {
  /**
   * Entries of one log for the file with {@code sequence}. The request holds one reference to each.
   *
   * @param onDone called on the writer's thread with null once they are durable, or else with the failure
   */
  record Request(long sequence, long logId, WalEpoch epoch, List<Entry> entries,
      Consumer<@Nullable IOException> onDone) {}

  private final StorageContext context;
  private final LongFunction<Path> getFilePath;
  private final Executor executor;
  private final RandomGenerator saltGenerator;
  private List<Request> queued = new ArrayList<>();
  private volatile boolean writing;
  private @Nullable WalFile file;
  /** Records after a failed write could not be recovered, so the rest of that file's requests fail too. */
  private long failedSequence = -1;
  private @Nullable IOException failure;

  WalWriter(StorageContext context, LongFunction<Path> getFilePath) {
    this.context = context;
    this.getFilePath = getFilePath;
    // Many logs wait for each of these flushes, so they never queue behind the segment writes of one.
    executor = new SerialExecutor(context.writeExecutor(), () -> true);
    saltGenerator = new SplittableRandom(context.random().nextLong());
  }

  boolean isWriting() {
    return writing;
  }

  synchronized void addRequest(Request request) {
    queued.add(request);
    if (queued.size() == 1) {
      writing = true;
      executor.execute(this::writeQueuedRequests);
    }
  }

  /** No request may be unfinished. */
  void closeFile() throws IOException {
    WalFile current = file;
    file = null;
    if (current != null) {
      current.close();
    }
  }

  private synchronized List<Request> takeRequests() {
    List<Request> requests = queued;
    queued = new ArrayList<>();
    return requests;
  }

  private synchronized void finishBatch() {
    writing = !queued.isEmpty();
  }

  private void writeQueuedRequests() {
    List<Request> requests = takeRequests();
    int start = 0;
    for (int end = 1; end <= requests.size(); end++) {
      if (end == requests.size() || requests.get(end).sequence() != requests.get(start).sequence()) {
        writeGroup(requests.subList(start, end));
        start = end;
      }
    }
    finishBatch();
  }

  private void writeGroup(List<Request> group) {
    long sequence = group.getFirst().sequence();
    try {
      if (sequence != failedSequence) {
        WalFile target = openFile(sequence);
        group.forEach(
            request -> request.entries().forEach(entry -> target.addEntry(request.logId(), request.epoch(), entry)));
        target.flush();
      }
    } catch (IOException | RuntimeException | Error e) {
      failedSequence = sequence;
      failure = e instanceof IOException cause ? cause : new IOException("writing the write-ahead log failed: " + e, e);
    }
    for (Request request : group) {
      request.entries().forEach(Entry::release);
      request.onDone().accept(sequence == failedSequence ? failure : null);
    }
  }

  private WalFile openFile(long sequence) throws IOException {
    if (file == null || file.getSequence() != sequence) {
      closeFile();
      file = new WalFile(context, getFilePath.apply(sequence), new WalFile.Header(sequence, saltGenerator.nextLong()));
    }
    return file;
  }
}
