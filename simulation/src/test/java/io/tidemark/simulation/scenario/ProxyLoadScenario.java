package io.tidemark.simulation.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

import io.tidemark.client.ClientOptions;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.simulation.cluster.SimulatedProxy;
import java.util.ArrayList;
import java.util.List;

/** Readers of a log whose rate exceeds the bandwidth of most links. */
abstract class ProxyLoadScenario extends LoadScenario {
  private static final int RECORDS_PER_MILLI = 15;
  private static final int SAMPLE_INTERVAL_MILLIS = 2;

  /** The readers' sorted lags behind the commit offset, and how often nodes sent the stream to readers. */
  record ReadMeasurement(List<Long> lagsMillis, double replicaCopies) {
    long getLagMillis(double quantile) {
      return lagsMillis.get((int) (quantile * (lagsMillis.size() - 1)));
    }
  }

  final List<TailReader> readers = new ArrayList<>();
  private final double streamBytesPerMilli;
  private long replicaBytes;

  ProxyLoadScenario(Environment environment) {
    super(environment);
    streamBytesPerMilli = 150e3 * environment.scale;
    cluster.getNetwork().addObserver(frame -> {
      if (frame.message() instanceof ReadResponse && frame.senderId() <= cluster.getNodes().size()) {
        replicaBytes += frame.payload().readableBytes();
      }
    });
  }

  /** Adds proxies, each with readers behind unlimited links, and runs until they know each other. */
  final void addProxies(int proxyCount, int readersPerProxy, String cacheSize) {
    for (int index = 0; index < proxyCount; index++) {
      String rack = "readers-" + readers.size();
      SimulatedProxy proxy = cluster.addProxy(rack, cacheSize);
      limitLinks(proxy.getHostId());
      for (int count = 0; count < readersPerProxy; count++) {
        readers.add(new TailReader(this, 0, ClientOptions.builder().rack(rack)));
      }
    }
    cluster.runFor(ofSeconds(4));
  }

  final ReadMeasurement measureReads(int durationMillis) {
    List<Long> lagsMillis = new ArrayList<>();
    replicaBytes = 0;
    for (int millis = 0; millis < durationMillis; millis += SAMPLE_INTERVAL_MILLIS) {
      runLoad(1, ofMillis(SAMPLE_INTERVAL_MILLIS));
      long commitOffset = getCommittedLog().getCommitOffset();
      readers.forEach(reader -> lagsMillis.add((commitOffset - reader.nextOffset) / RECORDS_PER_MILLI));
    }
    return new ReadMeasurement(lagsMillis.stream().sorted().toList(),
        replicaBytes / (streamBytesPerMilli * durationMillis));
  }
}
