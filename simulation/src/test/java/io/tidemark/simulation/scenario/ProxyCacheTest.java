package io.tidemark.simulation.scenario;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientOptions;
import io.tidemark.protocol.block.Blocks;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.model.ProxyInfo;
import io.tidemark.simulation.cluster.SimulatedProxy;
import io.tidemark.simulation.cluster.SimulatedSpillFile.Condition;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A proxy with two readers, whose memory holds a third of the records. */
class ProxyCacheTest extends Scenario {
  private static final int WINDOW_BYTES = 4 << 10;
  private static final int RECORD_BYTES = 16 << 10;
  private static final int RECORD_COUNT = 200;

  private final SimulatedProxy proxy = cluster.addProxy("readers", "1MiB");
  private final TailReader current = new TailReader(this, 0, ClientOptions.builder().rack("readers"));
  private final TailReader late =
      new TailReader(this, 0, ClientOptions.builder().rack("readers").readWindowBytes(WINDOW_BYTES));
  private long receivedBytes;
  private int failureCount;

  @BeforeEach
  void awaitSubscriptions() {
    updateSettings(Map.of("max-bytes", "64MiB", "segment-bytes", "512KiB"));
    runUntil("subscriptions at the proxy",
        () -> current.servingNodeId == proxy.getHostId() && late.servingNodeId == proxy.getHostId());
    cluster.runFor(ofSeconds(1));
    cluster.getNetwork().addObserver(
        frame -> failureCount += frame.senderId() == proxy.getHostId() && frame.message() instanceof Failure ? 1 : 0);
    cluster.getNetwork()
        .addObserver(
            frame -> receivedBytes += frame.receiverId() == proxy.getHostId() ? frame.payload().readableBytes() : 0);
  }

  @Test
  void writesNothingToTheDiskForCurrentReaders() {
    appendRecords();
    late.awaitEndOfLog();

    assertThat(proxy.getSpillFile().getWrittenBytes()).isZero();
  }

  @Test
  void pausedReaderContinuesFromTheDiskAndDelaysNoOther() {
    late.paused = true;
    appendRecords();
    long streamBytes = receivedBytes;
    assertThat(listProxies(NodeRequest.ProxySearch.FOR_OPERATOR).getFirst().usage().diskBytes()).isPositive();

    resumeLateReader();

    assertThat(receivedBytes).isEqualTo(streamBytes);
    runUntil("the release of the disk", proxy.getSpillFile()::isEmpty);
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "HEALTHY")
  void diskThatFailsBeforeTheWritesCostsOnlyTime(Condition condition) {
    proxy.getSpillFile().setCondition(condition);
    late.paused = true;
    appendRecords();

    resumeLateReader();

    proxy.getSpillFile().setCondition(Condition.HEALTHY);
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "HEALTHY")
  void diskThatFailsBeforeTheReadsCostsOnlyTime(Condition condition) {
    late.paused = true;
    appendRecords();
    long streamBytes = receivedBytes;
    proxy.getSpillFile().setCondition(condition);

    resumeLateReader();

    assertThat(receivedBytes).isGreaterThan(streamBytes).isLessThan(2 * streamBytes + Blocks.SIZE_BYTES);
    proxy.getSpillFile().setCondition(Condition.HEALTHY);
  }

  @Test
  void listsEachReadersLagAndKeepsASilentProxyForOperatorsOnly() {
    late.paused = true;
    appendRecords();
    ProxyInfo running = listProxies(NodeRequest.ProxySearch.FOR_OPERATOR).getFirst();
    assertThat(running.getState()).isEqualTo(ProxyInfo.State.CURRENT);
    assertThat(running.usage().readers())
        .containsExactly(new ProxyInfo.ReaderLag(log.name(), "", 2, current.nextOffset - late.nextOffset));
    List.of(current, late).forEach(reader -> reader.subscription.close());

    proxy.kill(false);
    cluster.runFor(ofMinutes(9));

    assertThat(listProxies(new NodeRequest.ProxySearch(false, ""))).isEmpty();
    assertThat(listProxies(NodeRequest.ProxySearch.FOR_OPERATOR)).extracting(ProxyInfo::getState)
        .containsExactly(ProxyInfo.State.SILENT);
    cluster.runFor(ofMinutes(2));
    assertThat(listProxies(NodeRequest.ProxySearch.FOR_OPERATOR)).isEmpty();
  }

  private void appendRecords() {
    for (int count = 0; count < RECORD_COUNT; count++) {
      producer.startAppend(RECORD_BYTES);
      producer.awaitOutcomes();
      cluster.runFor(NORMAL_LATENCY);
    }
    current.awaitEndOfLog();
    cluster.runFor(ofSeconds(1));
  }

  private void resumeLateReader() {
    late.resume();
    late.awaitEndOfLog();
    assertThat(failureCount).isZero();
  }

  private List<ProxyInfo> listProxies(NodeRequest.ProxySearch search) {
    var request = new NodeRequest.DescribeCluster(Optional.of(search));
    return ((ReadResponse.ProxyList) cluster.awaitResult(client.getAsyncClient().callAnyNode(request, TIMEOUT)))
        .proxies();
  }
}
