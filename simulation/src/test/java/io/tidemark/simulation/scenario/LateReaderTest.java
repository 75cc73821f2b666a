package io.tidemark.simulation.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientOptions;
import io.tidemark.client.internal.SubscriptionSpec;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.simulation.cluster.SimulatedProxy;
import java.util.Optional;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Readers that have fallen behind their proxy's cache, on links of which none carries the stream. */
@Tag("long")
class LateReaderTest extends ProxyLoadScenario {
  private static final int READER_COUNT = 6;
  private static final double STREAM_BYTES_PER_SECOND = 15e6;

  private long proxyBytes;

  LateReaderTest() {
    super(Environment.NETWORK_NAMESPACES);
  }

  @Test
  void readersAtDifferentOffsetsShareOneStreamAndReturnToTheCache() {
    SimulatedProxy proxy = cluster.addProxy("readers", "8MiB");
    limitLinks(proxy.getHostId());
    cluster.runFor(ofSeconds(1));
    var currentReader = startReader(proxy, 0);
    runLoad(1, ofMillis(2_000));
    cluster.getNetwork().addObserver(frame -> {
      if (frame.receiverId() == proxy.getHostId() && frame.message() instanceof ReadResponse.BlockData) {
        proxyBytes += frame.payload().readableBytes();
      }
    });
    for (int index = 0; index < READER_COUNT; index++) {
      readers.add(startReader(proxy, 3_000L * index));
    }

    int elapsedMillis = 0;
    for (; readers.stream().anyMatch(reader -> reader.nextOffset < currentReader.nextOffset); elapsedMillis += 100) {
      assertThat(elapsedMillis).as("milliseconds until all readers are current").isLessThan(8_000);
      runLoad(0.5, ofMillis(100));
    }

    // The backlog and the new records, once each.
    double neededBytes = STREAM_BYTES_PER_SECOND * (2 + 0.5 * elapsedMillis / 1e3);
    assertThat(proxyBytes / neededBytes).isLessThan(1.2);
  }

  @Test
  void readerCatchesUpOnALinkWithoutRoomForASecondStreamAndDelaysNoOther() {
    SimulatedProxy proxy = cluster.addProxy("readers", "2MiB");
    cluster.getNetwork().getBandwidthLimits().limitIngress(proxy.getHostId(), 1.5 * STREAM_BYTES_PER_SECOND);
    cluster.runFor(ofSeconds(1));
    readers.add(startReader(proxy, 0));
    runLoad(1, ofSeconds(1));
    TailReader lateReader = startReader(proxy, 0);

    // The link needs 2 s.
    ReadMeasurement current = measureReads(3_000);

    assertThat(current.getLagMillis(1)).isLessThan(150);
    assertThat(readers.getFirst().nextOffset - lateReader.nextOffset).isLessThan(1_000);
  }

  private TailReader startReader(SimulatedProxy proxy, long fromOffset) {
    var host = cluster.createClient(ClientOptions.builder());
    return new TailReader(this, SubscriptionSpec.followFrom(fromOffset).withProxy(Optional.of(proxy.getAddress())),
        host,
        host.getAsyncClient());
  }
}
