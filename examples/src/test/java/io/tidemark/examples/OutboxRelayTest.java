package io.tidemark.examples;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ReadOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

@ExtendWith(TestCluster.Resolver.class)
@Tag("long")
class OutboxRelayTest {
  private static final int KILL_COUNT = 6;
  private static final int ROWS_PER_ROUND = 5000;

  private final TestCluster cluster;
  private final String logName;
  private final List<String> insertedValues = new ArrayList<>();

  OutboxRelayTest(TestCluster cluster) {
    this.cluster = cluster;
    logName = cluster.createLog();
  }

  @Test
  void appendsEachRowExactlyOnceThoughKilledRepeatedly(@TempDir Path directory) throws Exception {
    Path file = directory.resolve("shop.db");
    try (Connection database = OutboxRelay.openDatabase(file); Statement statement = database.createStatement()) {
      for (int round = 0; round < KILL_COUNT; round++) {
        insertRows(database, statement);
        // A relay that cannot delete dies with rows that are appended and still there.
        boolean keepsRows = round % 2 == 0;
        if (keepsRows) {
          statement.execute("CREATE TRIGGER keep_rows BEFORE DELETE ON outbox BEGIN SELECT RAISE(IGNORE); END");
        }
        long previousEndOffset = getEndOffset();
        Process relay = startRelay(file);
        try {
          TestCluster.waitUntil("the relay appends", () -> getEndOffset() > previousEndOffset);
        } finally {
          relay.destroyForcibly().waitFor();
        }
        if (keepsRows) {
          assertThat(getEndOffset() + countRows(statement)).isGreaterThan(insertedValues.size());
          statement.execute("DROP TRIGGER keep_rows");
        }
      }

      Process relay = startRelay(file);
      try {
        insertRows(database, statement);
        cluster.restartLeader(logName);
        insertRows(database, statement);
        TestCluster.waitUntil("the outbox is empty", () -> countRows(statement) == 0);
      } finally {
        relay.destroyForcibly().waitFor();
      }
    }
    assertThat(cluster.readValues(logName, ReadOptions.fromOffset(0))).isEqualTo(insertedValues);
  }

  @Test
  void stopsAndDeletesNothingIfTheDatabaseReusesIds(@TempDir Path directory) throws Exception {
    Path file = directory.resolve("shop.db");
    Path restoredFile = directory.resolve("restored.db");
    try (Connection database = OutboxRelay.openDatabase(file); Statement statement = database.createStatement()) {
      statement.execute("VACUUM INTO '" + restoredFile + "'");
      insertRows(database, statement);
      Process relay = startRelay(file);
      try {
        TestCluster.waitUntil("the outbox is empty", () -> countRows(statement) == 0);
      } finally {
        relay.destroyForcibly().waitFor();
      }
    }

    try (Connection database = OutboxRelay.openDatabase(restoredFile);
        Statement statement = database.createStatement()) {
      insertRows(database, statement);
      insertRows(database, statement);
      Process relay = startRelay(restoredFile);
      try {
        TestCluster.waitUntil("the relay ends", () -> !relay.isAlive() || countRows(statement) == 0);
      } finally {
        relay.destroyForcibly().waitFor();
      }
      assertThat(countRows(statement)).isEqualTo(2 * ROWS_PER_ROUND);
    }
  }

  private Process startRelay(Path file) throws IOException {
    return cluster.startExample(OutboxRelay.class, logName, "shop", file.toString());
  }

  private long getEndOffset() {
    return cluster.admin.getOffsets(logName).endOffset();
  }

  private void insertRows(Connection database, Statement statement) throws SQLException {
    statement.execute("BEGIN IMMEDIATE");
    try (PreparedStatement insert = database.prepareStatement("INSERT INTO outbox (value) VALUES (?)")) {
      for (int index = 0; index < ROWS_PER_ROUND; index++) {
        insertedValues.add("order-" + insertedValues.size());
        insert.setString(1, insertedValues.getLast());
        insert.executeUpdate();
      }
    }
    statement.execute("COMMIT");
  }

  static long countRows(Statement statement) throws SQLException {
    try (ResultSet result = statement.executeQuery("SELECT count(*) FROM outbox")) {
      return result.getLong(1);
    }
  }
}
