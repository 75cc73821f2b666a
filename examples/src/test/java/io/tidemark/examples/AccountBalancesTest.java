package io.tidemark.examples;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.BelowFloorException;
import io.tidemark.client.ConsumerEvictedException;
import io.tidemark.client.ConsumerRegistration;
import io.tidemark.client.LogRecord;
import io.tidemark.client.Projection;
import io.tidemark.client.ProjectionOptions;
import io.tidemark.client.ProjectionRunner;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.model.ConsumerInfo;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(TestCluster.Resolver.class)
@Tag("long")
class AccountBalancesTest {
  private final TestCluster cluster;
  private final String logName;
  private final Random random = new Random(1);
  private final Map<String, Long> expectedBalances = new TreeMap<>();
  private final ObservedBalances projection = new ObservedBalances();

  AccountBalancesTest(TestCluster cluster) {
    this.cluster = cluster;
    logName = cluster.createLog();
  }

  @Test
  void restartedProgramRestoresItsSnapshotFromATrimmedLog() throws Exception {
    appendTransfers(1000);
    assertThat(runProgram()).isEqualTo(expectedBalances);
    appendTransfers(500);
    cluster.appendValues(logName, List.of("not a transfer"));
    assertThat(cluster.admin.trimLog(logName).floorOffset()).isEqualTo(1000);

    assertThat(runProgram()).isEqualTo(expectedBalances);
  }

  @Test
  void stalledProjectionSurvivesEvictionByRestoringASnapshot() throws Exception {
    appendTransfers(100);
    ProjectionOptions options = AccountBalances.createOptions(logName, "stalled").withSnapshotInterval(Duration.ZERO);
    ProjectionRunner runner = new ProjectionRunner(cluster.client, options, projection);
    CompletableFuture<Void> evicted = new CompletableFuture<>();
    CompletableFuture<Void> stalled = new CompletableFuture<>();
    projection.beforeRecord = () -> {
      stalled.complete(null);
      evicted.join();
    };
    CompletableFuture<Void> running = CompletableFuture.runAsync(runner::run, task -> new Thread(task).start());
    try {
      stalled.get(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
      // More than its read window, so the projection cannot catch up from its buffer.
      appendTransfers(400_000);
      runProgram();
      cluster.admin.evictConsumer(logName, "stalled", "it stalled");
      assertThat(cluster.admin.trimLog(logName).floorOffset()).isEqualTo(400_100);
      appendTransfers(50);
      evicted.complete(null);
      TestCluster.waitUntil("the projection is current", () -> runner.getNextOffset() == 400_150 || running.isDone());
    } finally {
      evicted.complete(null);
      runner.stop();
    }
    running.join();

    assertThat(projection.restoredOffsets).containsExactly(400_100L);
    assertThat(projection.balances.getBalances()).isEqualTo(expectedBalances);
    assertThat(getConsumer("stalled").state()).isEqualTo(ConsumerInfo.State.REGISTERED);
  }

  @Test
  void checkpointStaysAtTheLastSnapshotWhileTheStateIsOnlyInMemory() throws Exception {
    appendTransfers(100);
    createRunner().runToEnd();
    appendTransfers(1);
    ProjectionRunner runner = createRunner();
    projection.beforeRecord = runner::stop;

    runner.run();

    assertThat(projection.balances.getBalances()).isEqualTo(expectedBalances);
    assertThat(getConsumer("balances").checkpointOffset()).isEqualTo(100);
  }

  @Test
  void checkpointFollowsStorageOfTheProjectionsOwn() {
    appendTransfers(100);
    ProjectionRunner runner = createRunner();
    projection.beforeRecord = () -> {
      projection.durableOffset = 1;
      runner.stop();
    };

    runner.run();

    assertThat(getConsumer("balances").checkpointOffset()).isEqualTo(1);
  }

  @Test
  void rewindsACheckpointThatIsAheadOfTheState() {
    appendTransfers(100);
    cluster.admin.registerConsumer(logName, ConsumerRegistration.fromEnd("balances"));

    createRunner().runToEnd();

    assertThat(projection.balances.getBalances()).isEqualTo(expectedBalances);
  }

  @Test
  void neverRestoresASnapshotOfAnotherKind() {
    appendTransfers(100);
    cluster.client.getSnapshots().publishSnapshot(logName, 60, "search", new byte[4]);
    cluster.admin.trimLog(logName);

    assertThatThrownBy(createRunner()::runToEnd).isInstanceOf(BelowFloorException.class).hasMessageContaining("kind");
    assertThat(projection.restoredOffsets).isEmpty();
  }

  @Test
  void refusesToRunAgainAfterTheProjectionHasThrown() {
    appendTransfers(10);
    ProjectionRunner runner = createRunner();
    projection.beforeRecord = () -> {
      throw new ArithmeticException("the transaction was rolled back");
    };
    assertThatThrownBy(runner::runToEnd).isInstanceOf(ArithmeticException.class);

    assertThatThrownBy(runner::runToEnd).isInstanceOf(IllegalStateException.class).hasMessageContaining("new runner");
  }

  @Test
  void standbyStartsAtTheDurableOffsetAsOfItsRun() {
    appendTransfers(10);
    ProjectionRunner standby = createRunner();
    cluster.admin.registerConsumer(logName, ConsumerRegistration.fromEnd("balances"));
    projection.durableOffset = 10;

    standby.runToEnd();

    assertThat(projection.balances.getBalances()).isEmpty();
  }

  @Test
  void standbySkipsRecordsThatAnotherInstanceStoredBeforeTheTakeover() {
    appendTransfers(10);
    long firstEpoch = cluster.admin.registerConsumer(logName, ConsumerRegistration.fromFloor("balances")).epoch();
    projection.beforeOffsetRead =
        () -> projection.durableOffset = getConsumer("balances").epoch() == firstEpoch ? 0 : 10;

    createRunner().runToEnd();

    assertThat(projection.balances.getBalances()).isEmpty();
  }

  @Test
  void protectedProjectionReportsAnEvictionDuringItsRecovery() {
    appendTransfers(10);
    long firstEpoch = cluster.admin.registerConsumer(logName, ConsumerRegistration.fromFloor("balances")).epoch();
    projection.beforeOffsetRead = () -> {
      if (getConsumer("balances").epoch() != firstEpoch) {
        projection.beforeOffsetRead = () -> {};
        cluster.admin.evictConsumer(logName, "balances", "it is retired");
        throw TidemarkException.of(ErrorCode.NO_QUORUM, "injected after the takeover");
      }
    };
    ProjectionOptions options = AccountBalances.createOptions(logName, "balances").withEvictable(false);

    assertThatThrownBy(new ProjectionRunner(cluster.client, options, projection)::runToEnd)
        .isInstanceOf(ConsumerEvictedException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartedProjectionRefusesLogThatWasCreatedAgain(boolean storesHistory) {
    appendTransfers(10);
    createRunner().runToEnd();
    projection.durableOffset = 10;
    projection.history = storesHistory ? projection.history : "";
    createRunner().runToEnd();
    cluster.admin.unregisterConsumer(logName, "balances");
    cluster.admin.deleteLog(logName);
    cluster.admin.createLog(logName);
    appendTransfers(20);
    if (storesHistory) {
      cluster.admin.registerConsumer(logName, ConsumerRegistration.fromEnd("balances"));
    }

    assertDiverged();
  }

  @Test
  void emptyProjectionStartsAtTheFirstOffsetOfARecreatedLog() {
    appendTransfers(10);
    cluster.admin.deleteLog(logName);
    cluster.admin.createLog(logName);
    appendTransfers(20);
    ProjectionRunner runner = createRunner();

    runner.runToEnd();

    assertThat(runner.getNextOffset()).isEqualTo(30);
  }

  @Test
  void restartedProjectionRefusesOtherHistoryOfItsLog() {
    appendTransfers(10);
    createRunner().runToEnd();
    projection.durableOffset = 10;
    projection.history = projection.history.replaceFirst("-.*", "-" + "1".repeat(16));
    appendTransfers(10);

    assertDiverged();
  }

  @Test
  void changedOptionsReplaceThoseOfTheRegistration() {
    appendTransfers(10);
    ProjectionOptions first = ProjectionOptions.of(logName, "balances", "v1").withEvictable(true);
    new ProjectionRunner(cluster.client, first, new AccountBalances()).runToEnd();

    new ProjectionRunner(cluster.client, ProjectionOptions.of(logName, "balances", "v2"), projection).runToEnd();

    assertThat(getConsumer("balances")).extracting(ConsumerInfo::evictable, ConsumerInfo::snapshotKind)
        .containsExactly(false, "v2");
  }

  @Test
  void replacedInstanceDoesNotTakeItsConsumerBackAfterACut() {
    appendTransfers(1);
    ProjectionRunner replaced = createRunner();
    AtomicLong successorEpoch = new AtomicLong();
    projection.beforeRecord = () -> {
      projection.beforeRecord = () -> {};
      // More than the read window, so the replaced instance meets the floor.
      appendTransfers(400_000);
      new ProjectionRunner(cluster.client, AccountBalances.createOptions(logName, "balances"), new AccountBalances())
          .runToEnd();
      cluster.trimOnAllReplicas(logName, 400_001);
      successorEpoch.set(getConsumer("balances").epoch());
      CompletableFuture.delayedExecutor(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS).execute(replaced::stop);
    };

    assertThatThrownBy(replaced::run).isInstanceOfSatisfying(TidemarkException.class,
        failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.CONSUMER_FENCED));
    assertThat(getConsumer("balances").epoch()).isEqualTo(successorEpoch.get());
  }

  private ProjectionRunner createRunner() {
    return new ProjectionRunner(cluster.client, AccountBalances.createOptions(logName, "balances"), projection);
  }

  private ConsumerInfo getConsumer(String name) {
    return cluster.admin.listConsumers(logName).stream().filter(info -> info.name().equals(name)).findAny()
        .orElseThrow();
  }

  private void appendTransfers(int count) {
    cluster.appendValues(logName, Stream.generate(() -> {
      String from = "account-" + random.nextInt(50);
      String to = "account-" + random.nextInt(50);
      long cents = random.nextInt(10_000);
      expectedBalances.merge(from, -cents, Long::sum);
      expectedBalances.merge(to, cents, Long::sum);
      return from + " " + to + " " + cents;
    }).limit(count).toList());
  }

  private Map<String, Long> runProgram() throws Exception {
    Process program = cluster.startExample(AccountBalances.class, logName);
    try {
      assertThat(program.waitFor(TestCluster.TIMEOUT)).isTrue();
      assertThat(program.exitValue()).isZero();
      return program.inputReader().lines().map(line -> line.split(" "))
          .collect(Collectors.toMap(fields -> fields[0], fields -> Long.parseLong(fields[1])));
    } finally {
      program.destroyForcibly();
    }
  }

  private void assertDiverged() {
    projection.beforeRecord = () -> {
      throw new AssertionError("a record of another history was applied");
    };
    assertThatThrownBy(createRunner()::runToEnd).isInstanceOfSatisfying(TidemarkException.class,
        exception -> assertThat(exception.getCode()).isEqualTo(ErrorCode.HISTORY_DIVERGED));
  }

  private static final class ObservedBalances implements Projection {
    final AccountBalances balances = new AccountBalances();
    final List<Long> restoredOffsets = new ArrayList<>();
    Runnable beforeRecord = () -> {};
    Runnable beforeOffsetRead = () -> {};
    long durableOffset;
    String history = "";

    @Override
    public void setHistory(String newHistory) {
      history = newHistory;
    }

    @Override
    public String getDurableHistory() {
      return history;
    }

    @Override
    public void applyRecord(LogRecord record) {
      beforeRecord.run();
      balances.applyRecord(record);
    }

    @Override
    public void writeSnapshot(OutputStream output) throws IOException {
      balances.writeSnapshot(output);
    }

    @Override
    public void restoreSnapshot(long offset, InputStream input) throws IOException {
      restoredOffsets.add(offset);
      balances.restoreSnapshot(offset, input);
    }

    @Override
    public long getDurableOffset() {
      beforeOffsetRead.run();
      return durableOffset;
    }
  }
}
