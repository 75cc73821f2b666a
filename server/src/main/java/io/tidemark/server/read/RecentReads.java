package io.tidemark.server.read;

import io.tidemark.transport.MemoryQuota;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;

/**
 * The results of one source's latest disk reads. A reader with little credit takes a read in many parts, and readers at
 * nearby offsets ask for it one after another. Used on the source's event loop.
 */
final class RecentReads {
  private static final long MAX_BYTES_PER_READER = 16 << 20;
  /** Covers the offsets of proxies that are behind together on a busy log, each of which needs a part of every read. */
  private static final long MAX_BYTES = 128 << 20;
  /** A smaller read is cheap to repeat. */
  private static final long MIN_READ_BYTES = 32 << 10;
  private static final long IDLE_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final class Read {
    private final List<RecordChunk> chunks;
    private final MemoryQuota.Reservation reservation;
    private boolean usedSinceCheck = true;

    Read(List<RecordChunk> chunks, MemoryQuota.Reservation reservation) {
      this.chunks = chunks;
      this.reservation = reservation;
    }
  }

  private final RecordChunk.Key key;
  private final ReadContext context;
  /** The least recently used first. */
  private final SequencedSet<Read> reads = new LinkedHashSet<>();
  private long usedBytes;
  private boolean checkScheduled;

  RecentReads(RecordChunk.Key key, ReadContext context) {
    this.key = key;
    this.context = context;
  }

  /** Keeps {@code result} if {@code quota} has memory to spare; otherwise returns the memory of all kept reads. */
  void addRead(RecordSource.ReadResult result, MemoryQuota quota, int readerCount) {
    if (result.chunks().isEmpty() || result.readBytes() < MIN_READ_BYTES) {
      return;
    }
    result.chunks().forEach(chunk -> chunk.batches().retain());
    reads.addLast(new Read(result.chunks(), quota.reserve(result.readBytes())));
    usedBytes += result.readBytes();
    long maxBytes = quota.isUnderPressure() ? 0 : Math.min(MAX_BYTES, MAX_BYTES_PER_READER * Math.max(1, readerCount));
    while (usedBytes > maxBytes) {
      removeRead(reads.getFirst());
    }
    scheduleIdleCheck();
  }

  /** Returns unretained consecutive chunks, the first of which holds {@code start}, or none. */
  List<RecordChunk> findChunks(long start) {
    for (Read read : reads) {
      if (key.getStart(read.chunks.getFirst()) <= start && start < key.getEnd(read.chunks.getLast())) {
        read.usedSinceCheck = true;
        reads.addLast(read);
        return read.chunks.stream().dropWhile(chunk -> key.getEnd(chunk) <= start).toList();
      }
    }
    return List.of();
  }

  void clear() {
    List.copyOf(reads).forEach(this::removeRead);
  }

  private void scheduleIdleCheck() {
    if (!checkScheduled && !reads.isEmpty()) {
      checkScheduled = true;
      context.eventLoop().schedule(IDLE_CHECK_INTERVAL_NANOS, () -> context.guardedExecutor().execute(() -> {
        checkScheduled = false;
        reads.stream().filter(read -> !read.usedSinceCheck).toList().forEach(this::removeRead);
        reads.forEach(read -> read.usedSinceCheck = false);
        scheduleIdleCheck();
      }));
    }
  }

  private void removeRead(Read read) {
    reads.remove(read);
    usedBytes -= read.reservation.getSizeBytes();
    RecordChunk.releaseAll(read.chunks);
    read.reservation.close();
  }
}
