package io.tidemark.storage.wal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.core.log.Entry;
import io.tidemark.storage.io.FileOperations;
import io.tidemark.storage.io.StorageContext;
import io.tidemark.storage.io.TaskScope;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Makes the appends of many replicas durable with one write and one flush. Each replica later <em>writes back</em> its
 * entries to its own segment in one large write; until then they stay in memory and keep their file from being reused.
 * The files form a ring. While the next one is still needed, appends are refused, and replicas flush their own
 * segments. Thread-safe.
 */
public final class WriteAheadLog implements Closeable {
  private static final int FILE_COUNT = 8;
  /** Entries this many files behind the newest are written back even if their log has become idle. */
  private static final int MAX_FILE_AGE = 6;
  /** The number of segment flushes in progress from which further ones are worth sharing. */
  private static final int MIN_CONCURRENT_FLUSHES = 4;
  private static final int RECOVERED_CHUNK_BYTES = 32 << 10;

  /**
   * The frames of entries that may be durable only here. It holds one reference.
   *
   * @param sequence the file of the first entry; files are reused in order, so the later ones are kept too
   */
  private record UnwrittenChunk(ByteBuf frames, WalEpoch epoch, long sequence) {}

  private record LogEpoch(long logId, WalEpoch epoch) {}

  private final WalOptions.Mode mode;
  private final long fileBytes;
  private final WalWriter writer;
  private final VoteTable voteTable;
  private final Map<Long, Deque<UnwrittenChunk>> unwrittenByLogId = new TreeMap<>();
  private final WriteBackScheduler writeBackScheduler = new WriteBackScheduler();
  private final Set<Long> loggedLogIds = new HashSet<>();
  private final Map<LogEpoch, Long> highestIndexes = new HashMap<>();
  private final int[] unwrittenCountByFile = new int[FILE_COUNT];
  private final AtomicInteger segmentFlushCount = new AtomicInteger();
  private final AtomicLong nodeBytes = new AtomicLong();
  private int highestEpochNumber;
  private long sequence = -1;
  private long remainingFileBytes;
  private volatile long loggedBytes;
  private long retryAtNodeBytes;

  /** Reads the files in {@code directory}, and keeps the entries of the logs that {@code isStored} accepts. */
  public WriteAheadLog(StorageContext context, Path directory, WalOptions options, Predicate<Long> isStored)
      throws IOException {
    mode = options.mode();
    fileBytes = options.maxBytes() / FILE_COUNT;
    writer = new WalWriter(context, fileSequence -> getFilePath(directory, fileSequence));
    FileOperations.createDirectories(context.fileSystem(), directory);
    // A killed process may have left a file whose name is visible but not durable.
    context.fileSystem().flushDirectory(directory);
    voteTable = new VoteTable(context, directory.resolve("votes"), mode != WalOptions.Mode.OFF, isStored);
    Map<Long, Path> pathsBySequence = new TreeMap<>();
    for (int slot = 0; slot < FILE_COUNT; slot++) {
      Path path = getFilePath(directory, slot);
      if (context.fileSystem().exists(path)) {
        WalFile.readSequence(context.fileSystem(), path).ifPresent(found -> pathsBySequence.put(found, path));
      }
    }
    for (Map.Entry<Long, Path> file : pathsBySequence.entrySet()) {
      sequence = file.getKey();
      WalFile.readEntries(context.fileSystem(), file.getValue(), logged -> {
        recordEntry(logged.logId(), logged.epoch(), logged.entry());
        if (isStored.test(logged.logId())) {
          addRecoveredEntry(logged);
        }
      });
    }
  }

  WalOptions.Mode getMode() {
    return mode;
  }

  long getFileBytes() {
    return fileBytes;
  }

  long getCapacityBytes() {
    return fileBytes * FILE_COUNT;
  }

  /** Returns how many bytes this process has appended here. */
  public long getLoggedBytes() {
    return loggedBytes;
  }

  /** Counts bytes that a replica appends by either path, and returns the total of all replicas. */
  public long addNodeBytes(long sizeBytes) {
    return nodeBytes.addAndGet(sizeBytes);
  }

  /** Counts a replica's own write and flush while {@code task} runs. */
  public void runSegmentFlush(TaskScope.IoTask task) throws IOException {
    segmentFlushCount.incrementAndGet();
    try {
      task.run();
    } finally {
      segmentFlushCount.decrementAndGet();
    }
  }

  /** Returns whether a further flush would compete with others. */
  public boolean isDiskBusy() {
    return writer.isWriting() || segmentFlushCount.get() >= MIN_CONCURRENT_FLUSHES;
  }

  public VoteTable getVoteTable() {
    return voteTable;
  }

  public WriteBackScheduler getWriteBackScheduler() {
    return writeBackScheduler;
  }

  /**
   * Starts to make the entries durable, unless there is no room.
   *
   * @param chunk where the caller then copies the entries. If it is still empty, it is retained until
   *        {@link #releaseChunks}; otherwise it must be the log's latest chunk
   * @param onDone called on any thread with null once they are durable, or else with the failure
   */
  public synchronized boolean tryAppend(long logId, WalEpoch epoch, List<Entry> entries, ByteBuf chunk,
      Consumer<@Nullable IOException> onDone) {
    long sizeBytes = 0;
    for (Entry entry : entries) {
      sizeBytes += WalFile.RECORD_PREFIX_BYTES + entry.getSize();
    }
    if (sizeBytes > remainingFileBytes && !startNextFile(sizeBytes)) {
      return false;
    }
    recordEntry(logId, epoch, entries.getLast());
    remainingFileBytes -= sizeBytes;
    loggedBytes = loggedBytes + sizeBytes;
    entries.forEach(Entry::retain);
    if (!chunk.isReadable()) {
      addUnwritten(logId, epoch, chunk.retain());
    }
    long fileSequence = sequence;
    writer.addRequest(new WalWriter.Request(fileSequence, logId, epoch, entries, failure -> {
      if (failure != null) {
        abandonFile(fileSequence);
      }
      onDone.accept(failure);
    }));
    return true;
  }

  /** Returns whether the files may hold an entry of the log. */
  public synchronized boolean hasLogged(long logId) {
    return loggedLogIds.contains(logId);
  }

  /**
   * Returns the log's unreleased entries of {@code epoch} after {@code afterIndex}, oldest first. They stay valid until
   * they are released. An entry replaces the earlier ones from its index on: release 1 could log an index twice.
   */
  synchronized List<Entry> listEntries(long logId, WalEpoch epoch, long afterIndex) {
    List<Entry> entries = new ArrayList<>();
    for (UnwrittenChunk chunk : unwrittenByLogId.getOrDefault(logId, new ArrayDeque<>())) {
      for (Entry entry : chunk.epoch().equals(epoch) ? Entry.readAll(chunk.frames()) : List.<Entry>of()) {
        while (!entries.isEmpty() && entries.getLast().getIndex() >= entry.getIndex()) {
          entries.removeLast();
        }
        if (entry.getIndex() > afterIndex) {
          entries.add(entry);
        }
      }
    }
    return entries;
  }

  /** Returns the highest index that the files may hold for the log in {@code epoch}, released or not, or 0. */
  synchronized long getHighestIndex(long logId, WalEpoch epoch) {
    return highestIndexes.getOrDefault(new LogEpoch(logId, epoch), 0L);
  }

  /** Returns an epoch after {@code current} and after that of every entry in the files, released ones included. */
  public synchronized WalEpoch createUnusedEpoch(WalEpoch current) {
    return new WalEpoch(Math.max(highestEpochNumber, current.number()) + 1);
  }

  /** Forgets up to {@code count} of the log's oldest chunks, which are durable in a segment or no longer needed. */
  public synchronized void releaseChunks(long logId, int count) {
    Deque<UnwrittenChunk> unwritten = unwrittenByLogId.get(logId);
    if (unwritten == null) {
      return;
    }
    for (int index = 0; index < count && !unwritten.isEmpty(); index++) {
      UnwrittenChunk oldest = unwritten.removeFirst();
      unwrittenCountByFile[getSlot(oldest.sequence())]--;
      oldest.frames().release();
    }
    if (unwritten.isEmpty()) {
      unwrittenByLogId.remove(logId);
    }
  }

  /** The caller closes the replicas first. Entries that were not written back are recovered at the next start. */
  @Override
  public synchronized void close() throws IOException {
    List.copyOf(unwrittenByLogId.keySet()).forEach(logId -> releaseChunks(logId, Integer.MAX_VALUE));
    writer.closeFile();
  }

  private void recordEntry(long logId, WalEpoch epoch, Entry entry) {
    highestIndexes.merge(new LogEpoch(logId, epoch), entry.getIndex(), Math::max);
    highestEpochNumber = Math.max(highestEpochNumber, epoch.number());
  }

  private boolean startNextFile(long sizeBytes) {
    if (sizeBytes > fileBytes - WalFile.HEADER_BYTES || unwrittenCountByFile[getSlot(sequence + 1)] > 0
        || nodeBytes.get() < retryAtNodeBytes) {
      return false;
    }
    sequence++;
    remainingFileBytes = fileBytes - WalFile.HEADER_BYTES;
    unwrittenByLogId.forEach((logId, unwritten) -> {
      if (sequence - unwritten.getFirst().sequence() >= MAX_FILE_AGE) {
        writeBackScheduler.requestWriteBack(logId);
      }
    });
    return true;
  }

  /** After a full disk, the replicas use their segments for a while. */
  private synchronized void abandonFile(long fileSequence) {
    if (fileSequence == sequence) {
      remainingFileBytes = 0;
      retryAtNodeBytes = nodeBytes.get() + fileBytes;
    }
  }

  /** Packs the frames into chunks, because objects for each small entry would take several times the files' size. */
  private void addRecoveredEntry(WalFile.LoggedEntry logged) {
    Entry entry = logged.entry();
    Deque<UnwrittenChunk> unwritten = unwrittenByLogId.get(logged.logId());
    UnwrittenChunk last = unwritten == null ? null : unwritten.getLast();
    if (last != null && last.sequence() == sequence && last.epoch().equals(logged.epoch())
        && last.frames().maxWritableBytes() >= entry.getSize()) {
      last.frames().writeBytes(entry.frame(), 0, entry.getSize());
    } else {
      addUnwritten(logged.logId(), logged.epoch(),
          Unpooled.buffer(entry.getSize(), Math.max(entry.getSize(), RECOVERED_CHUNK_BYTES)).writeBytes(entry.frame(),
              0,
              entry.getSize()));
    }
  }

  private void addUnwritten(long logId, WalEpoch epoch, ByteBuf frames) {
    loggedLogIds.add(logId);
    unwrittenByLogId.computeIfAbsent(logId, _ -> new ArrayDeque<>()).add(new UnwrittenChunk(frames, epoch, sequence));
    unwrittenCountByFile[getSlot(sequence)]++;
  }

  private static int getSlot(long fileSequence) {
    return (int) (fileSequence % FILE_COUNT);
  }

  private static Path getFilePath(Path directory, long fileSequence) {
    return directory.resolve(getSlot(fileSequence) + ".wal");
  }
}
