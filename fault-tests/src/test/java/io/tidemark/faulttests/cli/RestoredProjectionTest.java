package io.tidemark.faulttests.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.bench.cluster.DirectoryTrees;
import io.tidemark.bench.cluster.LocalNode;
import io.tidemark.client.AppendSession;
import io.tidemark.client.ConsumerRegistration;
import io.tidemark.client.LogRecord;
import io.tidemark.client.Projection;
import io.tidemark.client.ProjectionOptions;
import io.tidemark.client.ProjectionRunner;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ErrorCode;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
/** Projections on a log that was restored from 20 records to 10, and has then grown to 30. */
@Tag("long")
class RestoredProjectionTest {
  private static final String LOG_NAME = "orders";

  @Test
  void projectionsRestartAboveARestoreUnlessTheirStateMayBeStale(@TempDir Path directory) throws IOException {
    try (var cluster = new TestCluster("--nodes 1 --racks 1 --base-port " + TestCluster.findBasePort())) {
      TidemarkClient client = cluster.getClient();
      LocalNode node = cluster.getLocalCluster().getNode(1);
      Path dataDirectory = node.loadConfig().dataDirectory();
      cluster.createLog(LOG_NAME, 0);
      appendValues(client, "k", 10);
      cluster.getLocalCluster().stop();
      DirectoryTrees.copy(dataDirectory, directory.resolve("backup"));
      node.start(TestCluster.TIMEOUT);
      appendValues(client, "d", 10);
      cluster.getLocalCluster().stop();
      DirectoryTrees.delete(dataDirectory);
      DirectoryTrees.copy(directory.resolve("backup"), dataDirectory);
      node.start(TestCluster.TIMEOUT);
      try (TidemarkClient newClient = TidemarkClient.connect(cluster.getLocalCluster().getBootstrap())) {
        appendValues(newClient, "n", 20);
        for (Storage storage : Storage.values()) {
          checkRestarts(newClient, storage);
        }
        checkStaleStateWithoutHistory(newClient);
      }
    }
  }

  private static void checkRestarts(TidemarkClient client, Storage storage) {
    var projection = new Concatenation(storage, "");
    ProjectionRunner runner = createRunner(client, storage.name(), projection);
    projection.afterLastRecord = runner::stop;
    runner.run();

    for (boolean isEvicted : List.of(false, false, true)) {
      if (isEvicted) {
        client.getAdmin().evictConsumer(LOG_NAME, storage.name(), "test");
      }
      if (storage == Storage.MEMORY) {
        projection = new Concatenation(storage, "");
      }
      createRunner(client, storage.name(), projection).runToEnd();
      assertThat(projection.values).as(storage.name()).matches("k{10}n{20}");
    }
  }

  private static void checkStaleStateWithoutHistory(TidemarkClient client) {
    createRunner(client, "stale", new Concatenation(Storage.WITHOUT_HISTORY, "")).runToEnd();
    appendValues(client, "n", 10);
    client.getAdmin().registerConsumer(LOG_NAME, ConsumerRegistration.fromOffset("bare", 0));
    var withoutSnapshot = new Concatenation(Storage.WITHOUT_HISTORY, "k".repeat(10) + "d");
    var belowSnapshot = new Concatenation(Storage.WITHOUT_HISTORY, "k".repeat(10) + "d".repeat(10));

    assertThatThrownBy(createRunner(client, "bare", withoutSnapshot)::runToEnd).isInstanceOfSatisfying(
        TidemarkException.class, failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.HISTORY_DIVERGED));
    createRunner(client, "stale", belowSnapshot).runToEnd();

    assertThat(belowSnapshot.values).matches("k{10}n{30}");
  }

  private static ProjectionRunner createRunner(TidemarkClient client, String name, Projection projection) {
    return new ProjectionRunner(client, ProjectionOptions.of(LOG_NAME, name, name), projection);
  }

  private static void appendValues(TidemarkClient client, String value, int recordCount) {
    try (AppendSession session = client.openSession(LOG_NAME)) {
      for (int index = 0; index < recordCount; index++) {
        session.append(null, value.getBytes(UTF_8));
      }
      session.flush();
    }
  }

  private enum Storage {
    MEMORY, WITH_HISTORY, WITHOUT_HISTORY
  }

  /** Each record's value is one character, so below the lost range the length of the state is its offset. */
  private static final class Concatenation implements Projection {
    private final Storage storage;
    private String values;
    private long nextOffset;
    private String history = "";
    private Runnable afterLastRecord = () -> {};

    Concatenation(Storage storage, String values) {
      this.storage = storage;
      this.values = values;
      nextOffset = values.length();
    }

    @Override
    public void applyRecord(LogRecord record) {
      values += new String(record.value(), UTF_8);
      nextOffset = record.offset() + 1;
      if (values.length() == 30) {
        afterLastRecord.run();
      }
    }

    @Override
    public void writeSnapshot(OutputStream output) throws IOException {
      output.write(values.getBytes(UTF_8));
    }

    @Override
    public void restoreSnapshot(long offset, InputStream input) throws IOException {
      values = new String(input.readAllBytes(), UTF_8);
      nextOffset = offset;
    }

    @Override
    public long getDurableOffset() {
      return storage == Storage.MEMORY ? 0 : nextOffset;
    }

    @Override
    public void setHistory(String newHistory) {
      history = newHistory;
    }

    @Override
    public String getDurableHistory() {
      return storage == Storage.WITH_HISTORY ? history : "";
    }
  }
}
