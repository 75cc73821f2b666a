package io.tidemark.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientOptions;
import io.tidemark.client.internal.SubscriptionSpec;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.simulation.cluster.SimulatedClient;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Eight readers in one process, whose link carries fewer than four copies of the log. */
@Tag("long")
class SharedReadTest extends ProxyLoadScenario {
  private static final int READER_COUNT = 8;

  private final SimulatedClient host = cluster.createClient(ClientOptions.builder().readWindowBytes(2 << 20));

  SharedReadTest() {
    super(Environment.NETWORK_NAMESPACES);
    limitBandwidth(host.getHostId());
  }

  @AfterEach
  void closeReaders() {
    readers.forEach(reader -> reader.subscription.close());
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

    // The supplier is among these, or it is the only remaining reader.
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

  @Test
  void readersOfAProxyOnAnotherHostBecomeCurrent() {
    SimulatedClient remoteHost = cluster.createClient(ClientOptions.builder().readWindowBytes(2 << 20).rack("readers"));
    limitBandwidth(remoteHost.getHostId());
    limitLinks(cluster.addProxy("readers", "64MiB").getHostId());
    cluster.runFor(Duration.ofSeconds(2));
    while (readers.size() < READER_COUNT) {
      readers.add(new TailReader(this, 0, remoteHost));
    }
    runUntil("a subscription at the proxy",
        () -> readers.getFirst().servingNodeId == cluster.getProxies().getFirst().getHostId());

    for (int count = 0; measureReads(200).getLagMillis(1) > 100 || count < 5; count++) {
      assertThat(count).as("intervals of 200 ms until all readers are current").isLessThan(40);
    }
  }

  @Test
  void endsOnlyTheReaderWhoseConsumerIsEvicted() {
    commitCommand(new ConsumerCommand.RegisterConsumer("audit", 0, false, "", ""));
    addSeparateClients();
    awaitSharedAndCurrent();
    var spec = new SubscriptionSpec(getCommittedLog().getCommitOffset(), true, false, 0, "audit", Duration.ZERO);
    var audit = new TailReader(this, spec, host, host.createAsyncClient());
    audit.expectedCode = ErrorCode.CONSUMER_EVICTED;
    audit.subscription.preferBlocks();
    measureReads(500);
    assertThat(measureReads(200).replicaCopies()).isLessThan(1.3);

    var _ = sendCommand(nodeA, new ConsumerCommand.EvictConsumer("audit", "test"));

    assertThat(measureReads(1_500).getLagMillis(1)).isLessThan(100);
    assertThat(audit.hasFailed).isTrue();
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
