package io.tidemark.faulttests.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.tidemark.bench.cluster.ClusterOptions;
import io.tidemark.bench.fault.FaultInjector;
import io.tidemark.bench.fault.TemporaryCluster;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.ConsumerRegistration;
import io.tidemark.client.TidemarkAdmin;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkException;
import io.tidemark.faulttests.history.History;
import io.tidemark.faulttests.history.HistoryChecker;
import io.tidemark.faulttests.history.HistoryWriter;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.transport.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A registration can take effect although its client gets no answer, and so records no {@code Register} event. */
@Tag("long")
class RecordingClientIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final String LOG_NAME = "orders";

  @Test
  void permitsTheEvictionOfAnUnansweredRegistrationOnlyIfItWasEvictable(@TempDir Path directory) throws Exception {
    Path historyFile = directory.resolve("history");
    try (TemporaryCluster cluster = new TemporaryCluster(directory)) {
      cluster.enableFlushStalls(5);
      cluster.start(ClusterOptions.DEFAULTS.withBasePort(TemporaryCluster.findFreeBasePort(5)), false, TIMEOUT);
      var workload =
          new Workload(cluster.getCluster().getBootstrap(), Credentials.NONE, LOG_NAME, 1, 1, TIMEOUT, false, "");
      try (TidemarkClient client = workload.connectClient(ClientOptions.builder().requestTimeout(TIMEOUT));
          HistoryWriter history = new HistoryWriter(historyFile);
          RecordingClient recorder = new RecordingClient("recorder", workload, history, TIMEOUT)) {
        TidemarkAdmin admin = client.getAdmin();
        workload.createLog(admin);
        for (String name : List.of("evictable", "protected")) {
          registerWithoutAnswer(cluster.getFaults(), recorder, admin,
              ConsumerRegistration.fromFloor(name).withEvictable(name.equals("evictable")));
          // The recorder does not know of this request, so the checker takes the eviction for the log's own.
          admin.evictConsumer(LOG_NAME, name, "test");
        }
        retryRequest(() -> recorder.readDecisions(1));
      }
    }

    assertThat(HistoryChecker.checkHistory(History.readFile(historyFile)).formatText().lines())
        .filteredOn(line -> line.contains("concerns a protected consumer")).singleElement().asString()
        .contains(", protected]");
  }

  /** Repeats the attempt if an election refuses the registration, or discards its entry. */
  private static void registerWithoutAnswer(FaultInjector faults, RecordingClient recorder, TidemarkAdmin admin,
      ConsumerRegistration registration) throws IOException {
    long startNanos = System.nanoTime();
    boolean hasUnknownOutcome = false;
    do {
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).as("the time to register").isLessThan(TIMEOUT);
      // The recorder then knows the leader, and sends the registration at once.
      retryRequest(recorder::queryOffsets);
      List<FaultInjector.Stall> stalls = new ArrayList<>();
      for (int nodeId = 1; nodeId <= 5; nodeId++) {
        stalls.add(faults.stallFlushes(nodeId));
      }
      hasUnknownOutcome |= assertThatExceptionOfType(TidemarkException.class)
          .isThrownBy(() -> recorder.registerConsumer(registration)).actual().getCode() == ErrorCode.OUTCOME_UNKNOWN;
      for (FaultInjector.Stall stall : stalls) {
        stall.end();
      }
      // This command commits after the registration, unless that was discarded.
      admin.registerConsumer(LOG_NAME, ConsumerRegistration.fromFloor(recorder.createId()));
    } while (admin.listConsumers(LOG_NAME).stream().noneMatch(consumer -> consumer.name().equals(registration.name())));
    assertThat(hasUnknownOutcome).as("whether the stored registration failed with OUTCOME_UNKNOWN").isTrue();
  }

  /** The recorder's requests time out after 2 s, which an election on a busy machine can exceed. */
  private static void retryRequest(Runnable request) {
    for (long startNanos = System.nanoTime();;) {
      try {
        request.run();
        return;
      } catch (TidemarkException e) {
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).as(e.getMessage()).isLessThan(TIMEOUT);
      }
    }
  }
}
