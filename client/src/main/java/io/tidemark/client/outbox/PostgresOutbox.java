package io.tidemark.client.outbox;

import io.tidemark.client.NewRecord;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.Names;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An outbox in PostgreSQL 13 or later, for any number of concurrent writers. The rows of one transaction are appended
 * atomically, in parts if they exceed 1,000 rows or 8 MiB.
 *
 * <p>
 * Row ids become visible out of order, so {@link #fetchEntries} numbers the committed rows itself. Transactions that
 * are numbered together are ordered by their last row, which keeps the order of those that lock a common row first.
 */
public final class PostgresOutbox implements Outbox {
  private static final Pattern TABLE_NAME = Pattern.compile("([a-z_][a-z0-9_]*\\.)?[a-z_][a-z0-9_]{0,54}");
  private static final int MAX_FETCH_BYTES = 8 << 20;

  private static final String CREATE_TABLES = """
      CREATE TABLE IF NOT EXISTS $table (
        id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, key bytea, value bytea,
        created_at timestamptz NOT NULL DEFAULT clock_timestamp(),
        transaction_id xid8 NOT NULL DEFAULT pg_current_xact_id(), number bigint UNIQUE);
      CREATE TABLE IF NOT EXISTS $table_counter AS SELECT -1::bigint AS last_number""";

  private static final String SELECT_COUNTER = "SELECT last_number FROM $table_counter";

  /**
   * The counter's row lock lasts until the commit, so numbers become visible in order. A replaced runner that has
   * waited for that lock skips the rows that were numbered meanwhile. A number must be durable before it is appended.
   */
  private static final String NUMBER_ROWS = """
      WITH pending AS MATERIALIZED (
        SELECT id, row_number() OVER (ORDER BY last_id, id) AS rank
          FROM (SELECT id, max(id) OVER (PARTITION BY transaction_id) AS last_id FROM $table WHERE number IS NULL) t),
      reserved AS (
        UPDATE $table_counter SET last_number = last_number + (SELECT count(*) FROM pending)
          WHERE EXISTS (SELECT FROM pending)
          RETURNING last_number - (SELECT count(*) FROM pending) AS base, set_config('synchronous_commit', 'on', true))
      UPDATE $table AS target SET number = base + rank FROM pending, reserved
        WHERE target.id = pending.id AND target.number IS NULL""";

  /** The first row beyond the limits is returned without its content, to show whether a transaction continues. */
  private static final String SELECT_ROWS = """
      SELECT number, transaction_id::text, created_at, fits,
          CASE WHEN fits THEN key END AS key, CASE WHEN fits THEN value END AS value
        FROM (SELECT *, row_number() OVER w = 1 OR row_number() OVER w <= $rows
                  AND sum(coalesce(length(key), 0) + coalesce(length(value), 0)) OVER w <= $bytes AS fits
                FROM (SELECT * FROM $table WHERE number > ? ORDER BY number LIMIT $rows + 1) t
                WINDOW w AS (ORDER BY number)) t
        ORDER BY number""".replace("$rows", Integer.toString(Limits.MAX_ATOMIC_RECORDS))
      .replace("$bytes", Integer.toString(MAX_FETCH_BYTES));

  private final String tableName;

  /** {@code tableName} is a lower-case identifier, optionally with a schema. */
  public PostgresOutbox(String tableName) {
    if (!TABLE_NAME.matcher(tableName).matches()) {
      throw new IllegalArgumentException("tableName " + Names.quote(tableName) + " must match " + TABLE_NAME);
    }
    this.tableName = tableName;
  }

  /** Creates the table, and {@code TABLE_counter} with the last number, unless they exist. */
  public void createTables(Connection database) throws SQLException {
    try (Statement statement = database.createStatement()) {
      statement.execute(formatSql(CREATE_TABLES));
    }
  }

  /** Inserts a record in the transaction of {@code database}. Other programs insert {@code key} and {@code value}. */
  public void insertRecord(Connection database, byte @Nullable [] key, byte @Nullable [] value) throws SQLException {
    try (PreparedStatement insert =
        database.prepareStatement(formatSql("INSERT INTO $table (key, value) VALUES (?, ?)"))) {
      insert.setBytes(1, key);
      insert.setBytes(2, value);
      insert.executeUpdate();
    }
  }

  @Override
  public List<Entry> fetchEntries(Connection database, long lastNumber) throws SQLException {
    try (Statement statement = database.createStatement()) {
      requireCounter(statement, lastNumber);
      statement.executeUpdate(formatSql(NUMBER_ROWS));
    }
    try (PreparedStatement select = database.prepareStatement(formatSql(SELECT_ROWS))) {
      select.setLong(1, lastNumber);
      try (ResultSet rows = select.executeQuery()) {
        return groupByTransaction(rows);
      }
    }
  }

  @Override
  public void deleteRows(Connection database, long lastNumber) throws SQLException {
    try (PreparedStatement delete = database.prepareStatement(formatSql("DELETE FROM $table WHERE number <= ?"))) {
      delete.setLong(1, lastNumber);
      delete.executeUpdate();
    }
  }

  /**
   * A new row under a number that the session has passed would be deleted without being appended. A standby may lag,
   * so the counter is judged under a lock, which a standby refuses with a transient error.
   */
  private void requireCounter(Statement statement, long lastNumber) throws SQLException {
    if (!hasReached(statement, SELECT_COUNTER, lastNumber)
        && !hasReached(statement, SELECT_COUNTER + " FOR UPDATE", lastNumber)) {
      throw new IllegalStateException("the session has stored number " + lastNumber + ", which " + tableName
          + "_counter has not reached: the database was restored, or another outbox has used the session. Delete "
          + "the rows that the log already has, and use a new session name");
    }
  }

  private boolean hasReached(Statement statement, String counterQuery, long number) throws SQLException {
    try (ResultSet counter = statement.executeQuery(formatSql(counterQuery))) {
      return counter.next() && counter.getLong(1) >= number;
    }
  }

  private static List<Entry> groupByTransaction(ResultSet rows) throws SQLException {
    List<Entry> entries = new ArrayList<>();
    String transactionId = "";
    while (rows.next()) {
      boolean continuesEntry = rows.getString("transaction_id").equals(transactionId);
      if (!rows.getBoolean("fits")) {
        // The next fetch starts with the incomplete transaction, unless that alone exceeds the limits.
        return continuesEntry && entries.size() > 1 ? entries.subList(0, entries.size() - 1) : entries;
      }
      if (!continuesEntry) {
        entries.add(new Entry(rows.getLong("number"), new ArrayList<>()));
        transactionId = rows.getString("transaction_id");
      }
      entries.get(entries.size() - 1).records().add(new NewRecord(rows.getBytes("key"), rows.getBytes("value"),
          List.of(), rows.getObject("created_at", OffsetDateTime.class).toInstant().toEpochMilli()));
    }
    return entries;
  }

  private String formatSql(String template) {
    return template.replace("$table", tableName);
  }
}
