package io.tidemark.examples;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.AppendSession;
import io.tidemark.client.LogReader;
import io.tidemark.client.ReadOptions;
import io.tidemark.client.outbox.Outbox;
import io.tidemark.client.outbox.OutboxRunner;
import io.tidemark.client.outbox.PostgresOutbox;
import io.tidemark.examples.payments.Payments;
import io.tidemark.examples.payments.RevenueProjection;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Runs docs/guide/payments.md against a real PostgreSQL. */
@ExtendWith(TestCluster.Resolver.class)
@EnabledIfEnvironmentVariable(named = PostgresServer.VARIABLE, matches = ".+")
@Tag("long")
class PaymentsTest {
  private static final String LOG_NAME = "orders";
  private static final int WRITER_COUNT = 4;

  private static PostgresServer postgres;

  private final TestCluster cluster;
  private final List<Process> processes = new ArrayList<>();
  private final AtomicLong orderCount = new AtomicLong();

  PaymentsTest(TestCluster cluster) {
    this.cluster = cluster;
  }

  @BeforeAll
  static void startPostgres(@TempDir Path directory) throws Exception {
    postgres = new PostgresServer(directory);
  }

  @AfterAll
  static void stopPostgres() throws Exception {
    postgres.stop();
  }

  @AfterEach
  void killProcesses() throws InterruptedException {
    for (Process process : processes) {
      process.destroyForcibly().waitFor();
    }
  }

  @Test
  void relaysRefundsAndProjectsEachOrderOnceWhileProcessesAreKilled() throws Exception {
    readOutput(startCommand("setup"));
    Process relay = startCommand("relay");
    readOutput(startCommand("pay", "order-0", "1000000"));
    waitForAppends();
    postgres.stop();
    postgres.start();
    List<Process> projections = List.of(startCommand("project"), startCommand("project"));
    AtomicBoolean isStopped = new AtomicBoolean();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Long>> writers = Stream.generate(() -> executor.submit(() -> payOrders(isStopped)))
          .limit(WRITER_COUNT).toList();
      try {
        waitForAppends();
        relay.destroyForcibly().waitFor();
        startCommand("relay");
        List<Process> refunds = List.of(startCommand("refund", "order-0"), startCommand("refund", "order-0"),
            startCommand("refund", "order-0"));
        assertThat(refunds).extracting(PaymentsTest::readOutput).containsExactlyInAnyOrder("refunded",
            "nothing to refund", "nothing to refund");
        cluster.restartLeader(LOG_NAME);
        TestCluster.waitUntil("each shard has a snapshot",
            () -> cluster.admin.listConsumers(LOG_NAME).stream().allMatch(shard -> shard.checkpointOffset() > 0));
        projections.getFirst().destroyForcibly().waitFor();
        waitForAppends();
      } finally {
        isStopped.set(true);
      }
      for (Future<Long> writer : writers) {
        assertThat(writer.get()).isPositive();
      }
    }

    TestCluster.waitUntil("the outbox is empty", () -> postgres.queryNumber("SELECT count(*) FROM outbox") == 0);
    checkEvents(new ArrayList<>(cluster.readValues(LOG_NAME, ReadOptions.fromOffset(0))));
    long endOffset = cluster.admin.getOffsets(LOG_NAME).endOffset();
    TestCluster.waitUntil("all shards are at the end", () -> cluster.admin.listConsumers(LOG_NAME).stream()
        .allMatch(shard -> shard.checkpointOffset() == endOffset));
    assertThat(postgres.queryNumber("SELECT sum(cents) FROM revenue"))
        .isEqualTo(LongStream.rangeClosed(1, orderCount.get()).sum());
  }

  @Test
  void numbersARowThatCommitsLateAboveThoseThatWereFetched() throws SQLException {
    var outbox = new PostgresOutbox("late");
    try (Connection relay = postgres.openConnection(); Connection slowWriter = postgres.openConnection()) {
      outbox.createTables(relay);
      slowWriter.setAutoCommit(false);
      outbox.insertRecord(slowWriter, null, new byte[]{1});
      outbox.insertRecord(relay, null, new byte[]{2});
      outbox.insertRecord(slowWriter, null, new byte[]{3});
      assertThat(outbox.fetchEntries(relay, -1)).extracting(Outbox.Entry::firstNumber).containsExactly(0L);
      outbox.deleteRows(relay, 0);
      slowWriter.commit();

      assertThat(outbox.fetchEntries(relay, 0)).singleElement().satisfies(entry -> {
        assertThat(entry.firstNumber()).isEqualTo(1);
        assertThat(entry.records()).extracting(record -> record.value()[0]).containsExactly((byte) 1, (byte) 3);
      });
    }
  }

  @Test
  void splitsOnlyATransactionThatExceedsAnAtomicAppend() throws SQLException {
    var outbox = new PostgresOutbox("large");
    try (Connection database = postgres.openConnection()) {
      outbox.createTables(database);
      database.setAutoCommit(false);
      for (int[] rowCountAndBytes : new int[][]{{600, 1}, {600, 1}, {1100, 1}, {9, 1 << 20}}) {
        for (int index = 0; index < rowCountAndBytes[0]; index++) {
          outbox.insertRecord(database, null, new byte[rowCountAndBytes[1]]);
        }
        database.commit();
      }
      List<Integer> entrySizes = new ArrayList<>();
      for (long lastNumber = -1; lastNumber < 2308;) {
        for (Outbox.Entry entry : outbox.fetchEntries(database, lastNumber)) {
          entrySizes.add(entry.records().size());
          lastNumber = entry.firstNumber() + entry.records().size() - 1;
        }
      }

      assertThat(entrySizes).containsExactly(600, 600, 1000, 100, 8, 1);
    }
  }

  @Test
  void deletesOnlyTheRevenueOfRecordsThatTheLogLacks() throws SQLException {
    String logName = cluster.createLog();
    try (AppendSession session = cluster.client.openSession(logName, "shop")) {
      session.append(0, null, new byte[1]);
    }
    try (LogReader reader = cluster.client.openReader(logName, ReadOptions.fromOffset(1));
        Connection database = postgres.openConnection();
        Statement statement = database.createStatement()) {
      String history = reader.getHistory();
      statement.execute(RevenueProjection.CREATE_TABLE.replace("TABLE", "TEMPORARY TABLE"));
      statement.execute("INSERT INTO revenue VALUES (0, 1, 1, '%s'), (1, 10, 2, '%<s'), (2, 100, 1, '%s')"
          .formatted(history, history.replaceFirst("-.*", "-0000000000000001")));

      RevenueProjection.deleteDivergedRows(cluster.client, logName, database);

      try (ResultSet sum = statement.executeQuery("SELECT sum(cents) FROM revenue")) {
        assertThat(sum.next()).isTrue();
        assertThat(sum.getLong(1)).isOne();
      }
    }
  }

  @Test
  void deletesNoRowIfTheSessionIsAheadOfTheDatabase() throws SQLException {
    String logName = cluster.createLog();
    try (AppendSession session = cluster.client.openSession(logName, "shop")) {
      session.append(5, null, new byte[1]);
    }
    var outbox = new PostgresOutbox("restored");
    try (Connection database = postgres.openConnection()) {
      outbox.createTables(database);
      outbox.insertRecord(database, null, new byte[1]);
    }

    assertThatThrownBy(() -> new OutboxRunner(cluster.client, logName, "shop", outbox).run(postgres::openConnection))
        .hasMessageContaining("has stored number 5");
    assertThat(postgres.queryNumber("SELECT count(*) FROM restored")).isOne();
  }

  /** A standby's counter can be behind the session, until it has replayed the last commits. */
  @Test
  void reportsAReadOnlyDatabaseBeforeItJudgesTheCounter() throws SQLException {
    var outbox = new PostgresOutbox("standby");
    try (Connection database = postgres.openConnection()) {
      outbox.createTables(database);
      database.setAutoCommit(false);
      database.setReadOnly(true);

      assertThatThrownBy(() -> outbox.fetchEntries(database, 5))
          .isInstanceOfSatisfying(SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("25006"));
    }
  }

  /** Each order costs its number in cents. Returns how many this writer has paid. */
  private long payOrders(AtomicBoolean isStopped) throws SQLException, InterruptedException {
    long paidCount = 0;
    try (Connection database = postgres.openConnection()) {
      for (; !isStopped.get(); paidCount++) {
        long number = orderCount.incrementAndGet();
        Payments.payOrder(database, "order-" + number, number);
        Thread.sleep(10);
      }
    }
    return paidCount;
  }

  /** Each order and its payment must be adjacent, and stored once. */
  private void checkEvents(List<String> values) {
    assertThat(Collections.frequency(values, "REFUNDED 1000000")).isOne();
    for (int index = 0; index < values.size(); index++) {
      if (values.get(index).startsWith("ORDERED")) {
        assertThat(values.get(index + 1)).isEqualTo(values.get(index).replace("ORDERED", "PAID"));
      }
    }
    assertThat(values).doesNotHaveDuplicates().hasSize(2 * (int) (orderCount.get() + 1) + 1);
  }

  private void waitForAppends() throws Exception {
    long previousEndOffset = orderCount.get() == 0 ? 0 : cluster.admin.getOffsets(LOG_NAME).endOffset();
    TestCluster.waitUntil("the relay appends",
        () -> cluster.admin.getOffsets(LOG_NAME).endOffset() > previousEndOffset);
  }

  private Process startCommand(String... arguments) throws IOException {
    processes.add(cluster.startExample(Payments.class,
        Stream.concat(Stream.of(postgres.getUrl()), Stream.of(arguments)).toArray(String[]::new)));
    return processes.getLast();
  }

  private static String readOutput(Process process) throws IOException, InterruptedException {
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as("the exit code; see target/Payments.log").isZero();
    return output.strip();
  }
}
