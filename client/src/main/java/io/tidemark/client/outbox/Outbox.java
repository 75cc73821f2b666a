package io.tidemark.client.outbox;

import io.tidemark.client.NewRecord;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * A table of records that a service inserts in its own transactions. Each row has a number, or gets one before it is
 * first returned. A number never changes and is never reused, and no row appears below a number that was returned.
 */
public interface Outbox {
  /** Records that are appended atomically, with the numbers from {@code firstNumber} on. */
  record Entry(long firstNumber, List<NewRecord> records) {}

  /**
   * Returns the next rows above {@code lastNumber} by number, or none. {@code lastNumber} is -1 in a new session. A
   * restored database reuses numbers, so durably record the highest returned one in it, and throw if {@code lastNumber}
   * is above that.
   */
  List<Entry> fetchEntries(Connection database, long lastNumber) throws SQLException;

  /** Deletes the rows up to {@code lastNumber}, which the log has stored. */
  void deleteRows(Connection database, long lastNumber) throws SQLException;
}
