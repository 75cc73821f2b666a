package io.tidemark.client.outbox;

import io.tidemark.client.AppendCondition;
import io.tidemark.client.AppendSession;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.model.SessionInfo;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends each row of an {@link Outbox} exactly once, wherever the process is killed, and then deletes it. A row's
 * number is its record's number in a named session. Opening the session fences the previous runner and returns the last
 * stored number, so the database need not record what was sent. Use one session name per outbox.
 *
 * <p>
 * If the log has an archive, a row stays until it is archived. After the loss of the whole cluster and a restore, the
 * runner then appends the missing rows again.
 */
public final class OutboxRunner {
  private static final Logger LOGGER = LoggerFactory.getLogger(OutboxRunner.class);
  private static final long POLL_INTERVAL_MILLIS = 50;
  private static final long RETRY_DELAY_MILLIS = 1000;
  private static final Set<ErrorCode> RETRIED_CODES = Set.of(ErrorCode.OUTCOME_UNKNOWN, ErrorCode.NO_QUORUM,
      ErrorCode.OVERLOADED, ErrorCode.UNREACHABLE, ErrorCode.DISK_FULL);

  /** Opens a connection, as {@code dataSource::getConnection} does. */
  public interface ConnectionFactory {
    /** Returns a connection that the runner closes. */
    Connection openConnection() throws SQLException;
  }

  private final TidemarkClient client;
  private final String logName;
  private final String sessionName;
  private final Outbox outbox;
  private final CountDownLatch stopSignal = new CountDownLatch(1);

  /** Creates a runner that appends to {@code logName} in the named session {@code sessionName}. */
  public OutboxRunner(TidemarkClient client, String logName, String sessionName, Outbox outbox) {
    this.client = client;
    this.logName = logName;
    this.sessionName = sessionName;
    this.outbox = outbox;
  }

  /**
   * Relays rows on the calling thread until {@link #stop()}, and waits through outages of the log and the database.
   * Fails with the code SESSION_FENCED if another runner takes over. No failure deletes a row that is not stored.
   */
  public void run(ConnectionFactory connections) throws SQLException, InterruptedException {
    do {
      try (Connection database = connections.openConnection();
          AppendSession session = client.openSession(logName, sessionName)) {
        database.setAutoCommit(true);
        relayRows(database, session);
      } catch (TidemarkException e) {
        if (!RETRIED_CODES.contains(e.getCode())) {
          throw e;
        }
        LOGGER.warn("Reopening session {} after {}: {}", sessionName, e.getCode(), e.getMessage());
      } catch (SQLException e) {
        if (!isTransient(e)) {
          throw e;
        }
        LOGGER.warn("Reconnecting to the database after SQLSTATE {}: {}", e.getSQLState(), e.getMessage());
      }
    } while (!stopSignal.await(RETRY_DELAY_MILLIS, TimeUnit.MILLISECONDS));
  }

  /** Makes {@link #run} return after its current rows, for good. Callable from any thread. */
  public void stop() {
    stopSignal.countDown();
  }

  private void relayRows(Connection database, AppendSession session) throws SQLException, InterruptedException {
    LOGGER.info("Relaying the rows after number {} in session {}", session.getLastNumber(), sessionName);
    long deletedNumber = AppendSession.NO_NUMBER;
    List<Outbox.Entry> entries;
    do {
      entries = outbox.fetchEntries(database, session.getLastNumber());
      appendEntries(session, entries);
      // This only frees space: a row that survives a crash here is skipped because of its number.
      long safeNumber = session.getLastNumber() > deletedNumber ? findSafeNumber(session) : deletedNumber;
      if (safeNumber > deletedNumber) {
        deletedNumber = safeNumber;
        outbox.deleteRows(database, deletedNumber);
      }
    } while (!stopSignal.await(entries.isEmpty() ? POLL_INTERVAL_MILLIS : 0, TimeUnit.MILLISECONDS));
  }

  /** Returns the number up to which the database need not keep rows. */
  private long findSafeNumber(AppendSession session) {
    if (client.getAdmin().getSettings(logName).settings().archiveUri().isEmpty()) {
      return session.getLastNumber();
    }
    // A runner that has replaced this one may have stored more.
    return Math.min(session.getLastNumber(), client.getAdmin().listSessions(logName).stream()
        .filter(info -> info.name().equals(sessionName)).findFirst().flatMap(SessionInfo::lastArchivedNumber)
        .orElse(AppendSession.NO_NUMBER));
  }

  private static void appendEntries(AppendSession session, List<Outbox.Entry> entries) {
    List<CompletableFuture<Long>> offsets = new ArrayList<>();
    for (Outbox.Entry entry : entries) {
      offsets.add(entry.records().size() == 1 ? session.append(entry.firstNumber(), entry.records().get(0))
          : session.appendAll(entry.firstNumber(), entry.records(), AppendCondition.NONE));
    }
    session.flush();
    // An atomic append can be refused without a failure of the session.
    offsets.forEach(CompletableFuture::join);
  }

  /**
   * The SQLSTATE classes are connection exception, transaction rollback, resources and operator intervention. State
   * 25006 is a write to a read-only database, such as a standby that a failover has yet to promote.
   */
  private static boolean isTransient(SQLException exception) {
    return exception instanceof SQLTransientException
        || Stream.of("08", "25006", "40", "53", "57").anyMatch(Objects.toString(exception.getSQLState())::startsWith);
  }
}
