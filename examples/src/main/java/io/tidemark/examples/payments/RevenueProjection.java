package io.tidemark.examples.payments;

import io.tidemark.client.LogRecord;
import io.tidemark.client.Projection;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;

/**
 * The revenue of one shard's orders. It is kept in memory and copied to the table {@code revenue}, where a row only
 * moves to a higher offset, so neither a replay nor a replaced instance sets it back.
 */
final class RevenueProjection implements Projection {
  static final String CREATE_TABLE =
      "CREATE TABLE IF NOT EXISTS revenue (shard int PRIMARY KEY, cents bigint NOT NULL, next_offset bigint NOT NULL)";

  private final Connection database;
  private final int shard;
  private long cents;

  RevenueProjection(Connection database, int shard) {
    this.database = database;
    this.shard = shard;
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
        INSERT INTO revenue VALUES (?, ?, ?) ON CONFLICT (shard) DO UPDATE
          SET cents = excluded.cents, next_offset = excluded.next_offset
          WHERE revenue.next_offset < excluded.next_offset""")) {
      upsert.setInt(1, shard);
      upsert.setLong(2, cents);
      upsert.setLong(3, nextOffset);
      upsert.executeUpdate();
    } catch (SQLException e) {
      throw new IllegalStateException("the revenue of shard " + shard + " could not be stored", e);
    }
  }
}
