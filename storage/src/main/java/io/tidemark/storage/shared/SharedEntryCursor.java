package io.tidemark.storage.shared;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.core.log.Entry;
import io.tidemark.storage.io.StorageContext;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads one log's entries from the shared segments, by ascending byte position. Used by one thread. */
public final class SharedEntryCursor implements Closeable {
  private final StorageContext context;
  private final List<Extents> runs;
  private int runNumber;
  private int entryNumber;
  private @Nullable SharedSegmentReader reader;
  private ByteBuf frame = Unpooled.EMPTY_BUFFER;

  SharedEntryCursor(StorageContext context, List<Extents> runs) {
    this.context = context;
    this.runs = runs;
  }

  /** Moves to the entry at {@code bytePosition}, and returns whether it was in a shared segment at the opening. */
  public boolean seekEntry(long bytePosition) {
    while (runNumber < runs.size() && runs.get(runNumber).getEndPosition() <= bytePosition) {
      runNumber++;
    }
    if (runNumber == runs.size()) {
      return false;
    }
    Extents run = runs.get(runNumber);
    entryNumber = run.countEntriesBefore(bytePosition);
    return entryNumber < run.count() && run.getBytePosition(entryNumber) == bytePosition;
  }

  /**
   * Returns the entry that {@link #seekEntry} has found, valid until the next call unless retained. Returns null if its
   * record is damaged, or has been written back and overwritten.
   */
  public @Nullable Entry readEntry() throws IOException {
    Extents run = runs.get(runNumber);
    if (reader == null || !reader.getSegment().equals(run.segment())) {
      close();
      reader = new SharedSegmentReader(context, run.segment());
    }
    int nextNumber = entryNumber + 1;
    Entry entry = reader.readEntry(run, entryNumber, run.count() - nextNumber,
        distance -> run.getFilePosition(nextNumber + distance));
    if (entry == null) {
      return null;
    }
    // A retained view would keep the other logs' records in memory.
    ByteBuf copy = context.allocator().buffer(entry.getSize(), entry.getSize());
    frame.release();
    frame = copy.writeBytes(entry.frame(), 0, entry.getSize());
    return new Entry(entry.header(), frame);
  }

  /** Returns the run of the entry that {@link #seekEntry} has found. */
  Extents getRun() {
    return runs.get(runNumber);
  }

  @Override
  public void close() throws IOException {
    frame.release();
    frame = Unpooled.EMPTY_BUFFER;
    SharedSegmentReader current = reader;
    reader = null;
    if (current != null) {
      current.close();
    }
  }
}
