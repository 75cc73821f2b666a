package io.tidemark.client;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Response;
import io.tidemark.transport.MemoryQuota;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads all partitions of a log, each as a {@link LogReader} does. Partitions with records take turns; there is no
 * order between them. They share one memory bound. One thread polls; any thread may checkpoint or close.
 */
public final class PartitionedReader implements AutoCloseable {
  /** All partitions together may hold this many {@linkplain ClientOptions#getReadWindowBytes read windows}. */
  private static final int WINDOW_COUNT = 4;
  private static final int MIN_WINDOW_BYTES = 4 << 10;

  private final BlockingClient client;
  private final Map<Integer, LogReader> readers = new ConcurrentHashMap<>();
  private final Map<Integer, LogConsumer> consumers = new ConcurrentHashMap<>();
  /** Why each partition of a consumer that is not open yet could not be opened. */
  private final Map<Integer, TidemarkException> openFailures = new ConcurrentHashMap<>();
  private final Set<Integer> unfinishedPartitions = ConcurrentHashMap.newKeySet();
  private final ReadyPartitions readyPartitions = new ReadyPartitions();
  private final ReadMemory memory;
  private @Nullable LogReader lastReader;
  private volatile boolean closed;

  private PartitionedReader(BlockingClient client, int partitionCount) {
    this.client = client;
    memory = createMemory(client, partitionCount, null);
  }

  /** Returns the memory for each of {@code partitionCount} readers, within {@code limit} if that is not null. */
  static ReadMemory createMemory(BlockingClient client, int partitionCount, @Nullable ReadMemory limit) {
    long totalBytes = (long) WINDOW_COUNT * client.async.getOptions().getReadWindowBytes();
    int windowBytes = (int) Math.min(Integer.MAX_VALUE, Math.max(MIN_WINDOW_BYTES, totalBytes / partitionCount));
    // Credit keeps the usual total below the quota. The quota bounds the batches that exceed a partition's credit.
    return limit != null ? limitWindow(limit, windowBytes)
        : new ReadMemory(new MemoryQuota(WINDOW_COUNT * totalBytes, client.async.getEventLoop()), () -> 0, () -> {},
            windowBytes);
  }

  /** {@code openPartition} adds the reader or consumer of one partition, and runs for several at once. */
  static PartitionedReader open(BlockingClient client, String logName,
      BiConsumer<PartitionedReader, Response.LogLocation> openPartition) {
    List<Response.LogLocation> partitions = client.resolvePartitions(logName);
    PartitionedReader reader = new PartitionedReader(client, partitions.size());
    try {
      PartitionTasks.runAll(partitions.size(), index -> {
        openPartition.accept(reader, partitions.get(index));
        return index;
      });
      return reader;
    } catch (RuntimeException e) {
      reader.close();
      throw e;
    }
  }

  /**
   * Returns the next records of one partition, and invalidates the previous batch. Returns empty if none arrive within
   * {@code timeout}, or if the reader {@linkplain #isAtEnd() is at its end}. A partition that has failed throws as
   * {@link LogReader#poll} does, whenever it has its turn. With a filter, a batch may have no records and still advance
   * {@link RecordBatch#nextOffset()}.
   */
  public Optional<PartitionBatch> poll(Duration timeout) {
    if (!timeout.isZero()) {
      client.checkMayBlock();
    }
    if (lastReader != null) {
      lastReader.releaseBatch();
    }
    long startNanos = System.nanoTime();
    while (true) {
      if (unfinishedPartitions.isEmpty()) {
        openFailures.keySet().forEach(this::requireOpened);
      }
      int partition = readyPartitions
          .takePartition(isAtEnd() ? 0 : TimeUnit.NANOSECONDS.convert(timeout) - (System.nanoTime() - startNanos));
      if (partition < 0) {
        return Optional.empty();
      }
      RecordBatch batch = pollPartition(partition);
      if (batch.nextOffset() > batch.firstOffset()) {
        return Optional.of(new PartitionBatch(partition, batch));
      }
      getReader(partition).releaseBatch();
    }
  }

  /** Returns the indexes of the partitions that are read, ascending. */
  public List<Integer> listPartitions() {
    return readers.keySet().stream().sorted().toList();
  }

  /** Returns {@link LogReader#getNextOffset()} of one partition. */
  public long getNextOffset(int partition) {
    return getReader(partition).getNextOffset();
  }

  /** Returns {@link LogReader#getEndOffset()} of one partition. */
  public long getEndOffset(int partition) {
    return getReader(partition).getEndOffset();
  }

  /** Returns {@link LogReader#getPositionToken()} of one partition. */
  public PositionToken getPositionToken(int partition) {
    return getReader(partition).getPositionToken();
  }

  /** Returns whether all records of all partitions have been returned. Never true for a reader that follows the log. */
  public boolean isAtEnd() {
    return unfinishedPartitions.isEmpty() && openFailures.isEmpty();
  }

  /** Calls {@link LogConsumer#checkpoint} for one partition. Needs {@link TidemarkClient#openPartitionedConsumer}. */
  public void checkpoint(int partition, long offset) {
    client.await(checkpointAsync(partition, offset));
  }

  /** Like {@link #checkpoint}, without waiting. */
  public CompletableFuture<Long> checkpointAsync(int partition, long offset) {
    requireOpened(partition);
    LogConsumer consumer = consumers.get(partition);
    if (consumer == null) {
      throw new IllegalStateException(
          "partition=" + partition + " is not read as a consumer; use openPartitionedConsumer");
    }
    // A refusal may have revoked the consumer, which the next poll must report even if the partition is idle.
    return consumer.checkpointAsync(offset).whenComplete((unused, error) -> {
      if (error != null) {
        readyPartitions.markReady(partition);
      }
    });
  }

  /** Ends all subscriptions and invalidates the last batch. A waiting {@link #poll} fails with the code CLOSED. */
  @Override
  public void close() {
    closed = true;
    readyPartitions.fail(TidemarkException.of(ErrorCode.CLOSED, "the reader is closed"));
    readers.values().forEach(LogReader::close);
  }

  /** Makes the methods for {@code partition} throw {@code failure} until it is added, and a poll after all others. */
  void deferPartition(int partition, TidemarkException failure) {
    openFailures.put(partition, failure);
  }

  boolean isClosed() {
    return closed;
  }

  /** Makes each later {@link #poll} throw {@code failure}. */
  void fail(TidemarkException failure) {
    readyPartitions.fail(failure);
  }

  ReadMemory getMemory() {
    return memory;
  }

  /** Returns the memory for one partition, within {@code limit} if that is not null. */
  ReadMemory selectMemory(@Nullable ReadMemory limit) {
    return limit == null ? memory : limitWindow(limit, memory.maxWindowBytes());
  }

  private static ReadMemory limitWindow(ReadMemory limit, int maxWindowBytes) {
    return new ReadMemory(limit.quota(), limit.getProgress(), limit.onStalled(), maxWindowBytes);
  }

  void addConsumer(int partition, LogConsumer consumer) {
    consumers.put(partition, consumer);
    addReader(partition, consumer.getReader());
  }

  void addReader(int partition, LogReader reader) {
    readers.put(partition, reader);
    openFailures.remove(partition);
    if (closed) {
      reader.close();
    }
    if (!reader.isAtEnd()) {
      unfinishedPartitions.add(partition);
    }
    reader.setListener(() -> readyPartitions.markReady(partition));
    readyPartitions.markReady(partition);
  }

  private RecordBatch pollPartition(int partition) {
    LogReader reader = getReader(partition);
    LogConsumer consumer = consumers.get(partition);
    lastReader = reader;
    long previousOffset = reader.getNextOffset();
    boolean isDrained = false;
    try {
      RecordBatch batch = consumer == null ? reader.poll(Duration.ZERO) : consumer.poll(Duration.ZERO);
      isDrained = reader.getNextOffset() == previousOffset;
      return batch;
    } finally {
      if (reader.isAtEnd()) {
        unfinishedPartitions.remove(partition);
      } else if (!isDrained) {
        readyPartitions.markReady(partition);
      }
    }
  }

  private void requireOpened(int partition) {
    TidemarkException failure = openFailures.get(partition);
    if (failure != null) {
      throw BlockingClient.recreateOnThisThread(failure);
    }
  }

  private LogReader getReader(int partition) {
    requireOpened(partition);
    LogReader reader = readers.get(partition);
    if (reader == null) {
      throw new IllegalArgumentException(
          "partition=" + partition + " is not among the " + readers.size() + " that are read");
    }
    return reader;
  }
}
