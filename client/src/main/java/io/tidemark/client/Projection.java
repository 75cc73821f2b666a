package io.tidemark.client;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/**
 * State that is a function of a log's records. A {@link ProjectionRunner} calls all methods on one thread. An exception
 * from any of them stops the runner.
 */
public interface Projection {
  /** Applies the next record. Each record is applied once, in order, unless a snapshot stands for it. */
  void applyRecord(LogRecord record);

  /** Writes the state, which reflects exactly the records applied so far. */
  void writeSnapshot(OutputStream output) throws IOException;

  /** Replaces the whole state with what {@link #writeSnapshot} wrote after the records below {@code offset}. */
  void restoreSnapshot(long offset, InputStream input) throws IOException;

  /**
   * Returns the offset from which this projection would continue after a crash, using only storage of its own. The
   * runner starts there. The default of 0 suits state that is kept in memory and starts empty.
   */
  default long getDurableOffset() {
    return 0;
  }

  /**
   * Gives the {@linkplain LogReader#getHistory() history} of the records or the snapshot that follow. A projection with
   * storage of its own stores it before them, or in the same transaction.
   */
  default void setHistory(String history) {}

  /**
   * Returns the last history that was stored with {@link #getDurableOffset()}, or an empty string. Without one, the
   * runner does not resume above the offset to which the log was restored from a backup.
   */
  default String getDurableHistory() {
    return "";
  }
}
