package io.tidemark.examples;

import io.tidemark.client.AppendSession;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ErrorCode;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Properties;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the rows of a SQLite table {@code outbox} to a log, each exactly once, wherever the process is killed.
 *
 * <p>
 * A row's id is its record's number in a named session. Reopening the session fences the previous process and tells the
 * last id that was stored, so the database need not remember what was sent. This relies on ids becoming visible in
 * increasing order and never being reused. SQLite's single writer and AUTOINCREMENT ensure both; a sequence in a
 * database with concurrent writers does not.
 */
public final class OutboxRelay {
  private static final Logger LOGGER = LoggerFactory.getLogger(OutboxRelay.class);
  private static final long IDLE_MILLIS = 50;
  private static final long REOPEN_DELAY_MILLIS = 1000;
  private static final Set<ErrorCode> TEMPORARY_CODES = Set.of(ErrorCode.OUTCOME_UNKNOWN, ErrorCode.NO_QUORUM,
      ErrorCode.OVERLOADED, ErrorCode.UNREACHABLE, ErrorCode.DISK_FULL);

  private OutboxRelay() {}

  /** Relays rows until the process is stopped, or another relay opens the same session. */
  public static void main(String[] arguments) throws SQLException, InterruptedException {
    if (arguments.length != 4) {
      System.err.println("usage: OutboxRelay HOST:PORT[,HOST:PORT...] LOG SESSION DATABASE_FILE");
      System.exit(2);
    }
    try (TidemarkClient client = TidemarkClient.connect(arguments[0]);
        Connection database = openDatabase(Path.of(arguments[3]))) {
      while (true) {
        try (AppendSession session = client.openSession(arguments[1], arguments[2])) {
          relayRows(database, session);
        } catch (TidemarkException e) {
          if (!TEMPORARY_CODES.contains(e.getCode())) {
            throw e;
          }
          LOGGER.warn("Reopening the session after {}: {}", e.getCode(), e.getMessage());
          Thread.sleep(REOPEN_DELAY_MILLIS);
        }
      }
    }
  }

  /** Opens the database and creates the table if it is missing. */
  static Connection openDatabase(Path file) throws SQLException {
    Properties settings = new Properties();
    settings.setProperty("journal_mode", "WAL");
    settings.setProperty("busy_timeout", "60000");
    Connection database = DriverManager.getConnection("jdbc:sqlite:" + file.toUri(), settings);
    try (Statement statement = database.createStatement()) {
      statement.execute("CREATE TABLE IF NOT EXISTS outbox (id INTEGER PRIMARY KEY AUTOINCREMENT, key, value)");
    }
    return database;
  }

  private static void relayRows(Connection database, AppendSession session) throws SQLException, InterruptedException {
    LOGGER.info("Relaying the rows after id {}", session.getLastNumber());
    try (PreparedStatement select = database
        .prepareStatement("SELECT id, key, value FROM outbox WHERE id > ? ORDER BY id LIMIT 500");
        PreparedStatement delete = database.prepareStatement("DELETE FROM outbox WHERE id <= ?")) {
      while (true) {
        if (appendRows(select, session) == 0) {
          Thread.sleep(IDLE_MILLIS);
          continue;
        }
        session.flush();
        // Only frees space: a row that survives a crash here is skipped because of its id.
        delete.setLong(1, session.getLastNumber());
        delete.executeUpdate();
      }
    }
  }

  private static int appendRows(PreparedStatement select, AppendSession session) throws SQLException {
    int rowCount = 0;
    select.setLong(1, session.getLastNumber());
    try (ResultSet rows = select.executeQuery()) {
      for (; rows.next(); rowCount++) {
        session.append(rows.getLong("id"), rows.getBytes("key"), rows.getBytes("value"));
      }
    }
    return rowCount;
  }
}
