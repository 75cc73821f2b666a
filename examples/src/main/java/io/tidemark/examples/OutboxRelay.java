package io.tidemark.examples;

import io.tidemark.client.NewRecord;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.outbox.Outbox;
import io.tidemark.client.outbox.OutboxRunner;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
/**
 * Moves the rows of a SQLite table {@code outbox} to a log, each exactly once, wherever the process is killed.
 *
 * <p>
 * A row's id is its number. This relies on ids becoming visible in increasing order and never being reused. SQLite's
 * single writer and AUTOINCREMENT ensure both; a sequence in a database with concurrent writers does not. A restored
 * database does reuse ids, so the relay records in it how far it may have appended.
 */
public final class OutboxRelay implements Outbox {
  private OutboxRelay() {}

  /** Relays rows until the process is stopped, or another relay opens the same session. */
  public static void main(String[] arguments) throws SQLException, InterruptedException {
    if (arguments.length != 4) {
      System.err.println("usage: OutboxRelay HOST:PORT[,HOST:PORT...] LOG SESSION DATABASE_FILE");
      System.exit(2);
    }
    try (TidemarkClient client = TidemarkClient.connect(arguments[0])) {
      new OutboxRunner(client, arguments[1], arguments[2], new OutboxRelay())
          .run(() -> openDatabase(Path.of(arguments[3])));
    }
  }

  /** Opens the database and creates the tables if they are missing. */
  static Connection openDatabase(Path file) throws SQLException {
    Properties settings = new Properties();
    settings.setProperty("journal_mode", "WAL");
    settings.setProperty("synchronous", "FULL");
    settings.setProperty("busy_timeout", "60000");
    Connection database = DriverManager.getConnection("jdbc:sqlite:" + file.toUri(), settings);
    try (Statement statement = database.createStatement()) {
      statement.execute("CREATE TABLE IF NOT EXISTS outbox (id INTEGER PRIMARY KEY AUTOINCREMENT, key, value)");
      statement.execute("CREATE TABLE IF NOT EXISTS outbox_counter AS SELECT -1 AS last_number");
    }
    return database;
  }

  @Override
  public List<Entry> fetchEntries(Connection database, long lastNumber) throws SQLException {
    requireCounter(database, lastNumber);
    List<Entry> entries = new ArrayList<>();
    try (PreparedStatement select =
        database.prepareStatement("SELECT id, key, value FROM outbox WHERE id > ? ORDER BY id LIMIT 500")) {
      select.setLong(1, lastNumber);
      try (ResultSet rows = select.executeQuery()) {
        while (rows.next()) {
          entries
              .add(new Entry(rows.getLong("id"), List.of(NewRecord.of(rows.getBytes("key"), rows.getBytes("value")))));
        }
      }
    }
    if (!entries.isEmpty()) {
      try (PreparedStatement update =
          database.prepareStatement("UPDATE outbox_counter SET last_number = max(last_number, ?)")) {
        update.setLong(1, entries.get(entries.size() - 1).firstNumber());
        update.executeUpdate();
      }
    }
    return entries;
  }

  /** A new row under an id that the session has passed would be deleted without being appended. */
  private static void requireCounter(Connection database, long lastNumber) throws SQLException {
    try (Statement statement = database.createStatement();
        ResultSet counter = statement.executeQuery("SELECT last_number FROM outbox_counter")) {
      if (!counter.next() || counter.getLong(1) < lastNumber) {
        throw new IllegalStateException("the session has stored number " + lastNumber + ", which outbox_counter has "
            + "not reached. If the database was restored, delete the rows that the log has, and use a new session "
            + "name. If it is only older than that table, run: UPDATE outbox_counter SET last_number = " + lastNumber);
      }
    }
  }

  @Override
  public void deleteRows(Connection database, long lastNumber) throws SQLException {
    try (PreparedStatement delete = database.prepareStatement("DELETE FROM outbox WHERE id <= ?")) {
      delete.setLong(1, lastNumber);
      delete.executeUpdate();
    }
  }
}
