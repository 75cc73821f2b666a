package io.tidemark.examples;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.LogRecord;
import io.tidemark.client.Projection;
import io.tidemark.client.ProjectionOptions;
import io.tidemark.client.ProjectionRunner;
import io.tidemark.protocol.model.SessionInfo;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** All five nodes are killed and their disks deleted while an outbox relay appends. */
@Tag("long")
class LostSiteTest {
  private static final String LOG_NAME = "orders";
  private static final int ROWS_PER_INSERT = 200;

  private long rowCount;

  @Test
  void relayAndProjectionContinueExactlyOnceFromTheArchive(@TempDir Path directory) throws Exception {
    String uri = directory.resolve("archive").toUri().toString();
    Path file = directory.resolve("shop.db");
    try (Connection database = OutboxRelay.openDatabase(file); Statement statement = database.createStatement()) {
      SessionInfo lostSession = runUntilSiteIsLost(uri, file, statement);

      try (var cluster = new TestCluster(5, Map.of("archive-roots", uri))) {
        cluster.runCommand("cluster", "restore", "--uri", uri, "--reason", "fire", "--set", "archive-interval=200ms");
        assertThat(getSession(cluster).lastNumber().orElseThrow())
            .isGreaterThanOrEqualTo(lostSession.lastArchivedNumber().orElseThrow())
            .isLessThan(lostSession.lastNumber().orElseThrow());
        Process relay = cluster.startExample(OutboxRelay.class, LOG_NAME, "shop", file.toString());
        try {
          insertRows(statement);
          TestCluster.waitUntil("the outbox is empty", () -> OutboxRelayTest.countRows(statement) == 0);
        } finally {
          relay.destroyForcibly().waitFor();
        }

        RowCounter ledger = runProjection(cluster, "ledger");
        assertThat(ledger.restoredCount).isPositive();
        assertThat(ledger.recordCount).isEqualTo(rowCount);
        assertThat(runProjection(cluster, "ledger-v2").recordCount).isEqualTo(rowCount);
      }
    }
  }

  /** Returns the session as it last was, with acknowledged rows that the archive lacks. */
  private SessionInfo runUntilSiteIsLost(String uri, Path file, Statement statement) throws Exception {
    try (var cluster = new TestCluster(5, Map.of("archive-roots", uri))) {
      cluster.admin.createLog(LOG_NAME, Map.of("archive-uri", uri, "archive-interval", "200ms"));
      Process relay = cluster.startExample(OutboxRelay.class, LOG_NAME, "shop", file.toString());
      try {
        TestCluster.waitUntil("the projection has a snapshot",
            () -> insertRows(statement) && runProjection(cluster, "ledger").restoredCount > 0);
        long snapshotRowCount = rowCount;
        TestCluster.waitUntil("later rows are archived and deleted", () -> insertRows(statement)
            && OutboxRelayTest.countRows(statement) < rowCount - snapshotRowCount);
        cluster.admin.updateSettings(LOG_NAME, Map.of("archive-interval", "1h"));
        long archivableRowCount = rowCount;
        TestCluster.waitUntil("unarchived rows are acknowledged",
            () -> insertRows(statement) && getSession(cluster).lastNumber().orElseThrow() > archivableRowCount);
        SessionInfo session = getSession(cluster);
        insertRows(statement);
        cluster.killNodes();
        return session;
      } finally {
        relay.destroyForcibly().waitFor();
      }
    }
  }

  /** The value of each row is its id. Returns true. */
  private boolean insertRows(Statement statement) throws SQLException {
    statement.execute("WITH RECURSIVE ids(id) AS (SELECT " + (rowCount + 1) + " UNION ALL SELECT id + 1 FROM ids LIMIT "
        + ROWS_PER_INSERT + ") INSERT INTO outbox (value) SELECT CAST(id AS TEXT) FROM ids");
    rowCount += ROWS_PER_INSERT;
    return true;
  }

  private static SessionInfo getSession(TestCluster cluster) {
    return cluster.admin.listSessions(LOG_NAME).getFirst();
  }

  private static RowCounter runProjection(TestCluster cluster, String name) {
    RowCounter counter = new RowCounter();
    new ProjectionRunner(cluster.client, ProjectionOptions.of(LOG_NAME, name, name), counter).runToEnd();
    return counter;
  }

  /** Fails unless it gets each row once and in order. */
  private static final class RowCounter implements Projection {
    private long recordCount;
    private long restoredCount;

    @Override
    public void applyRecord(LogRecord record) {
      assertThat(Long.parseLong(new String(record.value(), StandardCharsets.UTF_8))).isEqualTo(++recordCount);
    }

    @Override
    public void restoreSnapshot(long offset, InputStream input) throws IOException {
      restoredCount = new DataInputStream(input).readLong();
      recordCount = restoredCount;
    }

    @Override
    public void writeSnapshot(OutputStream output) throws IOException {
      new DataOutputStream(output).writeLong(recordCount);
    }
  }
}
