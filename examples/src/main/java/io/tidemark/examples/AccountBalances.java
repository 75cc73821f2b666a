package io.tidemark.examples;

import io.tidemark.client.LogRecord;
import io.tidemark.client.Projection;
import io.tidemark.client.ProjectionOptions;
import io.tidemark.client.ProjectionRunner;
import io.tidemark.client.TidemarkClient;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Account balances, kept in memory. Each record is a transfer in the form {@code FROM TO CENTS}. After a restart or an
 * eviction, {@link ProjectionRunner} rebuilds the balances from the newest snapshot and the records after it.
 */
public final class AccountBalances implements Projection {
  static final String SNAPSHOT_KIND = "balances-v1";

  private static final Logger LOGGER = LoggerFactory.getLogger(AccountBalances.class);
  private static final Pattern TRANSFER = Pattern.compile("([\\w-]{1,64}) ([\\w-]{1,64}) (\\d{1,12})");

  private final Map<String, Long> centsByAccount = new TreeMap<>();

  /** Brings the balances up to the end of the log, publishes a snapshot, and prints them. */
  public static void main(String[] arguments) {
    if (arguments.length != 2) {
      System.err.println("usage: AccountBalances HOST:PORT[,HOST:PORT...] LOG");
      System.exit(2);
    }
    AccountBalances balances = new AccountBalances();
    try (TidemarkClient client = TidemarkClient.connect(arguments[0])) {
      new ProjectionRunner(client, createOptions(arguments[1], "account-balances"), balances).runToEnd();
    }
    balances.getBalances().forEach((account, cents) -> System.out.println(account + " " + cents));
  }

  static ProjectionOptions createOptions(String logName, String consumerName) {
    return ProjectionOptions.of(logName, consumerName, SNAPSHOT_KIND).withEvictable(true);
  }

  /** Returns the cents in each account. */
  public Map<String, Long> getBalances() {
    return Collections.unmodifiableMap(centsByAccount);
  }

  @Override
  public void applyRecord(LogRecord record) {
    byte[] value = record.value();
    Matcher transfer = TRANSFER.matcher(value == null ? "" : new String(value, StandardCharsets.UTF_8).strip());
    if (!transfer.matches()) {
      // A record cannot be removed from the log, so throwing here would stop the projection for good.
      LOGGER.warn("Skipping offset {}: its value is not of the form 'FROM TO CENTS'", record.offset());
      return;
    }
    long cents = Long.parseLong(transfer.group(3));
    centsByAccount.merge(transfer.group(1), -cents, Math::addExact);
    centsByAccount.merge(transfer.group(2), cents, Math::addExact);
  }

  @Override
  public void writeSnapshot(OutputStream output) throws IOException {
    DataOutputStream data = new DataOutputStream(output);
    data.writeInt(centsByAccount.size());
    for (Map.Entry<String, Long> balance : centsByAccount.entrySet()) {
      data.writeUTF(balance.getKey());
      data.writeLong(balance.getValue());
    }
  }

  @Override
  public void restoreSnapshot(long offset, InputStream input) throws IOException {
    DataInputStream data = new DataInputStream(input);
    centsByAccount.clear();
    for (int remainingCount = data.readInt(); remainingCount > 0; remainingCount--) {
      centsByAccount.put(data.readUTF(), data.readLong());
    }
  }
}
