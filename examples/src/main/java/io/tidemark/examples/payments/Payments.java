package io.tidemark.examples.payments;

import io.tidemark.client.ConsumerRegistration;
import io.tidemark.client.ProjectionOptions;
import io.tidemark.client.ShardedProjectionRunner;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.outbox.OutboxRunner;
import io.tidemark.client.outbox.PostgresOutbox;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** The commands of the service, one per process. docs/guide/payments.md runs them. */
public final class Payments {
  private static final String LOG_NAME = "orders";
  private static final String CONSUMER_NAME = "revenue";
  private static final int SHARD_COUNT = 8;
  private static final PostgresOutbox OUTBOX = new PostgresOutbox("outbox");
  private static final Map<String, Integer> ARGUMENT_COUNTS =
      Map.of("setup", 3, "relay", 3, "project", 3, "pay", 5, "refund", 4);

  private Payments() {}

  /** Runs one command. {@code relay} and {@code project} run until the process is stopped. */
  public static void main(String[] arguments) throws SQLException, InterruptedException {
    if (arguments.length < 3 || ARGUMENT_COUNTS.getOrDefault(arguments[2], 0) != arguments.length) {
      System.err.println("usage: Payments HOST:PORT[,HOST:PORT...] JDBC_URL"
          + " (setup | relay | project | pay ORDER CENTS | refund ORDER)");
      System.exit(2);
    }
    try (TidemarkClient client = TidemarkClient.connect(arguments[0])) {
      switch (arguments[2]) {
        case "relay" ->
            new OutboxRunner(client, LOG_NAME, "shop", OUTBOX).run(() -> DriverManager.getConnection(arguments[1]));
        case "refund" -> System.out.println(
            Refunds.refundOrder(client, LOG_NAME, encodeKey(arguments[3])) ? "refunded" : "nothing to refund");
        default -> runWithDatabase(client, arguments);
      }
    }
  }

  /** Stores the order and its two events in one transaction, so the log gets both events or neither. */
  public static void payOrder(Connection database, String orderId, long cents) throws SQLException {
    database.setAutoCommit(false);
    try (PreparedStatement insert = database.prepareStatement("INSERT INTO orders VALUES (?, ?)")) {
      insert.setString(1, orderId);
      insert.setLong(2, cents);
      insert.executeUpdate();
      for (PaymentEvent.Type type : List.of(PaymentEvent.Type.ORDERED, PaymentEvent.Type.PAID)) {
        OUTBOX.insertRecord(database, encodeKey(orderId), new PaymentEvent(type, cents).encode());
      }
      database.commit();
    } finally {
      database.rollback();
    }
  }

  private static void runWithDatabase(TidemarkClient client, String[] arguments) throws SQLException {
    try (Connection database = DriverManager.getConnection(arguments[1])) {
      switch (arguments[2]) {
        case "setup" -> createLogAndTables(client, database);
        case "pay" -> payOrder(database, arguments[3], Long.parseLong(arguments[4]));
        default -> projectRevenue(client, database);
      }
    }
  }

  private static void projectRevenue(TidemarkClient client, Connection database) throws SQLException {
    RevenueProjection.deleteDivergedRows(client, LOG_NAME, database);
    new ShardedProjectionRunner(client,
        ProjectionOptions.of(LOG_NAME, CONSUMER_NAME, "revenue-v1").withSnapshotInterval(Duration.ofSeconds(5)),
        shard -> new RevenueProjection(database, shard)).run();
  }

  private static void createLogAndTables(TidemarkClient client, Connection database) throws SQLException {
    OUTBOX.createTables(database);
    try (Statement statement = database.createStatement()) {
      statement.execute("CREATE TABLE IF NOT EXISTS orders (id text PRIMARY KEY,"
          + " cents bigint NOT NULL CHECK (cents BETWEEN 1 AND 999999999999))");
      statement.execute(RevenueProjection.CREATE_TABLE);
    }
    client.getAdmin().createLog(LOG_NAME, Map.of("key-conditions", "true"));
    client.getAdmin().registerConsumer(LOG_NAME,
        ConsumerRegistration.fromFloor(CONSUMER_NAME).withShardCount(SHARD_COUNT));
  }

  private static byte[] encodeKey(String orderId) {
    return orderId.getBytes(StandardCharsets.UTF_8);
  }
}
