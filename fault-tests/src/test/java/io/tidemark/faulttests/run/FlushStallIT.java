package io.tidemark.faulttests.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.tidemark.bench.cluster.ClusterOptions;
import io.tidemark.bench.fault.FaultInjector;
import io.tidemark.bench.fault.TemporaryCluster;
import io.tidemark.client.AppendSession;
import io.tidemark.client.TidemarkClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Injected stalls reach each way in which a node writes, so that results under stalls are valid for each. */
@Tag("long")
class FlushStallIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final byte[] KEY = new byte[1];
  private static final byte[] VALUE = new byte[1000];

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acknowledgesWithTwoStalledDisksButNotWithThree(boolean asyncWrites, @TempDir Path directory) throws Exception {
    try (TemporaryCluster cluster = new TemporaryCluster(directory)) {
      cluster.enableFlushStalls(5);
      cluster.start(ClusterOptions.DEFAULTS.withBasePort(TemporaryCluster.findFreeBasePort(5))
          .withSettings(Map.of("async-writes", Boolean.toString(asyncWrites), "shared-flush", "off")), false, TIMEOUT);
      try (TidemarkClient client = TidemarkClient.connect(cluster.getCluster().getBootstrap())) {
        client.getAdmin().createLog("orders", Map.of());
        AppendSession session = client.openSession("orders", "producer");
        assertThat(session.append(KEY, VALUE)).succeedsWithin(TIMEOUT).isEqualTo(0L);

        FaultInjector faults = cluster.getFaults();
        FaultInjector.Stall first = faults.stallFlushes(1);
        FaultInjector.Stall second = faults.stallFlushes(2);
        assertThat(session.append(KEY, VALUE)).succeedsWithin(TIMEOUT).isEqualTo(1L);

        FaultInjector.Stall third = faults.stallFlushes(3);
        CompletableFuture<Long> blocked = session.append(KEY, VALUE);
        assertThatExceptionOfType(TimeoutException.class).isThrownBy(() -> blocked.get(1, TimeUnit.SECONDS));

        assertThat(third.end()).as("whether node 3 has counted a blocked flush").isTrue();
        assertThat(blocked).succeedsWithin(TIMEOUT).isEqualTo(2L);
        first.end();
        second.end();
      }
    }
  }
}
