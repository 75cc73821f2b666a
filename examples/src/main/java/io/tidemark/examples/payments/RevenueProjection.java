package io.tidemark.examples.payments;

import io.tidemark.client.LogRecord;
import io.tidemark.client.Projection;
import io.tidemark.client.ReadOptions;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkException;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;

/**
 * The revenue of one shard's orders. It is kept in memory and copied to the table {@code revenue}, where a row only
 * moves to a higher offset, so neither a replay nor a replaced instance sets it back. After a restore of the log,
 * a row that reflects lost records is removed first.
 */
public final class RevenueProjection implements Projection {
  public static final String CREATE_TABLE = "CREATE TABLE IF NOT EXISTS revenue (shard int PRIMARY KEY,"
      + " cents bigint NOT NULL, next_offset bigint NOT NULL, history text NOT NULL)";

  private final Connection database;
  private final int shard;
  private long cents;
  private String history = "";

  RevenueProjection(Connection database, int shard) {
    this.database = database;
    this.shard = shard;
  }

  /** Deletes the rows whose records the log does not have. The projections then write them again. */
  public static void deleteDivergedRows(TidemarkClient client, String logName, Connection database)
      throws SQLException {
    try (Statement query = database.createStatement();
        ResultSet row = query.executeQuery("SELECT shard, next_offset, history FROM revenue");
        PreparedStatement delete =
            database.prepareStatement("DELETE FROM revenue WHERE shard = ? AND next_offset = ? AND history = ?")) {
      while (row.next()) {
        if (hasDiverged(client, logName, row.getLong("next_offset"), row.getString("history"))) {
          delete.setInt(1, row.getInt("shard"));
          delete.setLong(2, row.getLong("next_offset"));
          delete.setString(3, row.getString("history"));
          delete.executeUpdate();
        }
      }
    }
  }

  private static boolean hasDiverged(TidemarkClient client, String logName, long nextOffset, String history) {
    ReadOptions start = ReadOptions.fromOffset(nextOffset);
    try {
      client.openReader(logName, history.isEmpty() ? start : start.history(history)).close();
      return false;
    } catch (TidemarkException e) {
      return switch (e.getCode()) {
        case HISTORY_DIVERGED, OFFSET_OUT_OF_RANGE -> true;
        // The snapshot that covers the floor replaces the row.
        case BELOW_FLOOR -> false;
        default -> throw e;
      };
    }
  }

  @Override
  public void setHistory(String newHistory) {
    history = newHistory;
  }

  @Override
  public void applyRecord(LogRecord record) {
    long changeCents = PaymentEvent.parse(record).map(PaymentEvent::getRevenueCents).orElse(0L);
    if (changeCents != 0) {
      cents += changeCents;
      storeRevenue(record.offset() + 1);
    }
  }

  @Override
  public void writeSnapshot(OutputStream output) throws IOException {
    new DataOutputStream(output).writeLong(cents);
  }

  @Override
  public void restoreSnapshot(long offset, InputStream input) throws IOException {
    cents = new DataInputStream(input).readLong();
    storeRevenue(offset);
  }

  private void storeRevenue(long nextOffset) {
    try (PreparedStatement upsert = database.prepareStatement("""
        INSERT INTO revenue VALUES (?, ?, ?, ?) ON CONFLICT (shard) DO UPDATE
          SET cents = excluded.cents, next_offset = excluded.next_offset, history = excluded.history
          WHERE revenue.next_offset < excluded.next_offset""")) {
      upsert.setInt(1, shard);
      upsert.setLong(2, cents);
      upsert.setLong(3, nextOffset);
      upsert.setString(4, history);
      upsert.executeUpdate();
    } catch (SQLException e) {
      throw new IllegalStateException("the revenue of shard " + shard + " could not be stored", e);
    }
  }
}
