package io.tidemark.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientOptions;
import io.tidemark.simulation.cluster.SimulatedClient;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Eight readers in one process, whose link carries fewer than four copies of the log. */
@Tag("long")
class SharedReadTest extends StripedReadScenario {
  private static final int READER_COUNT = 8;

  private final SimulatedClient host = cluster.createClient(ClientOptions.builder().readWindowBytes(2 << 20));

  SharedReadTest() {
    super(Environment.NETWORK_NAMESPACES);
    limitBandwidth(host.getHostId());
  }

  @Test
  void sendsOneCopyToReadersOfOneClient() {
    while (readers.size() < READER_COUNT) {
      readers.add(new TailReader(this, 0, host));
    }

    awaitSharedAndCurrent();
  }

  @Test
  void sendsOneCopyToSeparateClientsAndDelaysNoneForAPausedOrClosedOne() {
    addSeparateClients();
    awaitSharedAndCurrent();

    // The lender is among these, or it is the only remaining reader.
    for (int count = 0; count < 4; count++) {
      readers.removeFirst().paused = true;
    }
    assertThat(measureReads(1_000).getLagMillis(1)).isLessThan(1_000);
    awaitSharedAndCurrent();
    while (readers.size() > 1) {
      readers.removeFirst().subscription.close();
    }
    awaitSharedAndCurrent();
  }

  private void addSeparateClients() {
    while (readers.size() < READER_COUNT) {
      readers.add(new TailReader(this, 0, host, host.createAsyncClient()));
    }
  }

  private void awaitSharedAndCurrent() {
    BooleanSupplier isSharedAndCurrent = () -> {
      ReadMeasurement measurement = measureReads(200);
      return measurement.getLagMillis(1) < 50 && measurement.replicaCopies() < 1.3;
    };
    for (int count = 0; !isSharedAndCurrent.getAsBoolean(); count++) {
      assertThat(count).as("intervals of 200 ms until one copy keeps all readers current").isLessThan(25);
    }
  }
}
