package io.tidemark.simulation.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.netty.buffer.ByteBuf;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.TidemarkException;
import io.tidemark.client.internal.AsyncSubscription;
import io.tidemark.client.internal.SubscriptionListener;
import io.tidemark.client.internal.SubscriptionSpec;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.ProxyRequest;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.StreamControl;
import io.tidemark.simulation.cluster.SimulatedClient;
import io.tidemark.simulation.cluster.SimulatedProxy;
import io.tidemark.simulation.invariant.CommittedLog;
import io.tidemark.simulation.network.MessageRule;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadProxyTest extends Scenario {
  private static final String RACK = "readers";

  private final SimulatedProxy proxy = cluster.addProxy(RACK, "256KiB");

  @BeforeEach
  void awaitAnnouncement() {
    cluster.runFor(ofSeconds(1));
  }

  @Test
  void receivesEachRecordOnceForAllReadersOfItsRack() {
    List<TailReader> readers = Stream.generate(this::followInRack).limit(8).toList();
    TailReader outsider = new TailReader(this, 0);
    AtomicLong upstreamBytes = countUpstreamBytes();

    producer.appendSegments(4);
    readers.forEach(TailReader::awaitEndOfLog);

    assertThat(readers).allSatisfy(reader -> assertThat(reader.subscribeCount).isOne());
    assertThat(upstreamBytes.get()).isBetween(2L * SEGMENT_BYTES, 4L * SEGMENT_BYTES);
    assertThat(cluster.getNodes()).contains(outsider.awaitServingNode());
  }

  @Test
  void sharesRecordsFromBeforeItsCacheAmongReaders() {
    producer.appendSegments(40);
    AtomicLong upstreamBytes = countUpstreamBytes();

    List<TailReader> readers =
        Stream.generate(() -> new TailReader(this, 0, ClientOptions.builder().rack(RACK))).limit(8).toList();
    readers.forEach(TailReader::awaitEndOfLog);

    assertThat(readers).allSatisfy(reader -> assertThat(reader.servingNodeId).isEqualTo(proxy.getHostId()));
    assertThat(upstreamBytes.get()).isBetween(20L * SEGMENT_BYTES, 40L * SEGMENT_BYTES);
  }

  @Test
  void servesBacklogsOfMoreLogsThanItFetchesAtOnce() {
    List<Response.LogLocation> logs = IntStream.range(0, 20)
        .mapToObj(index -> cluster.createLog("log-" + index, Map.of("max-bytes", "4MiB"))).toList();
    logs.forEach(location -> new Producer(cluster, client, location).appendRecord());
    MessageRule records = holdFramesToProxy(ReadResponse.BlockData.class);
    MessageRule refusals = cluster.getNetwork()
        .addRule(frame -> frame.senderId() == proxy.getHostId() && frame.message() instanceof Failure);

    var reads = logs.stream().map(location -> client.readRecords(location, createSpec(0, ""))).toList();
    cluster.runFor(ofMillis(200));
    records.remove();
    records.deliverMessages();

    assertThat(refusals.getMatchCount()).isZero();
    assertThat(reads).allSatisfy(read -> assertThat(cluster.awaitResult(read)).hasSize(1));
  }

  @Test
  void servesABacklogWhileThoseOfManyOtherLogsGetNoAnswer() {
    List<Response.LogLocation> logs = IntStream.range(0, 16)
        .mapToObj(index -> cluster.createLog("log-" + index, Map.of("max-bytes", "4MiB"))).toList();
    logs.forEach(location -> new Producer(cluster, client, location).appendRecord());
    producer.appendRecord();
    producer.appendRecord();
    // Only the other logs are read from offset 0.
    MessageRule fetches = cluster.getNetwork()
        .addRule(frame -> frame.message() instanceof StreamControl.FetchBlocks fetch && fetch.fromOffset() == 0);
    var stalledReads = logs.stream().map(location -> client.readRecords(location, createSpec(0, ""))).toList();
    cluster.runFor(ofMillis(200));

    CompletableFuture<List<CommittedLog.StoredRecord>> read = startRead(1, "");
    cluster.runFor(ofSeconds(2));

    assertThat(read).isCompleted();
    fetches.remove();
    fetches.deliverMessages();
    stalledReads.forEach(cluster::awaitResult);
  }

  @ParameterizedTest
  @ValueSource(strings = {"kill", "pause", "partition"})
  void continuesOnReplicaDuringFaultAndReturnsAfterIt(String fault) {
    TailReader reader = followInRack();
    producer.appendFor(ofMillis(200));

    switch (fault) {
      case "kill" -> proxy.kill(false);
      case "pause" -> proxy.pause();
      default -> cutProxyFromNodes();
    }
    producer.appendFor(ofSeconds(4));
    assertThat(reader.servingNodeId).isNotEqualTo(proxy.getHostId());
    producer.awaitOutcomes();
    reader.awaitEndOfLog();
    assertThat(reader.servingNodeId).isNotEqualTo(proxy.getHostId());

    removeFaults();
    proxy.start();
    runUntil("the return to the proxy", () -> reader.servingNodeId == proxy.getHostId());
    producer.appendRecord();
    reader.awaitEndOfLog();
  }

  @Test
  void keepsItsReadersWhileTheNodesListOnlyAnotherProxy() {
    followInRack();
    SimulatedProxy other = cluster.addProxy(RACK, "256KiB");
    MessageRule moves = cluster.getNetwork()
        .addRule(frame -> frame.receiverId() == other.getHostId() && frame.message() instanceof LogRequest.Subscribe);
    MessageRule announcements = cluster.getNetwork()
        .addRule(
            frame -> frame.senderId() == proxy.getHostId() && frame.message() instanceof ProxyRequest.AnnounceProxy);

    cluster.runFor(ofSeconds(20));

    assertThat(moves.getMatchCount()).isZero();
    announcements.remove();
  }

  @Test
  void keepsItsCacheThroughALongPauseOfItself() {
    SimulatedClient host = cluster.createClient(ClientOptions.builder());
    var reader = new TailReader(this, SubscriptionSpec.followFrom(0).withProxy(Optional.of(proxy.getAddress())), host,
        host.getAsyncClient());
    producer.appendRecord();
    reader.awaitEndOfLog();
    proxy.pause();
    cluster.runFor(ofSeconds(30));
    proxy.start();
    cluster.runFor(ofSeconds(1));
    AtomicLong upstreamBytes = countUpstreamBytes();

    assertThat(cluster.awaitResult(startRead(0, ""))).hasSize(1);

    assertThat(upstreamBytes.get()).isZero();
  }

  @Test
  void reportsNoShorterLogWhileItIsPartitioned() {
    followInRack();
    cutProxyFromNodes();
    producer.appendRecord();

    CompletableFuture<List<CommittedLog.StoredRecord>> read = startRead(0, "");
    cluster.runFor(OBSERVATION_TIME);
    assertThat(read).isNotDone();

    removeFaults();
    assertThat(cluster.awaitResult(read)).hasSize(1);
  }

  @Test
  void reusesNoBarrierThatBeganBeforeReaderArrived() {
    followInRack();
    MessageRule states = holdFramesToProxy(ReadResponse.ReadState.class);
    MessageRule records = holdFramesToProxy(ReadResponse.BlockData.class);
    startRead(0, "");
    runUntil("the answer to the first barrier", () -> states.getMatchCount() == 1);
    producer.appendRecord();
    CompletableFuture<List<CommittedLog.StoredRecord>> laterRead = startRead(0, "");
    cluster.runFor(NORMAL_LATENCY);

    for (MessageRule rule : List.of(states, records)) {
      rule.remove();
      rule.deliverMessages();
      cluster.runFor(NORMAL_LATENCY);
    }

    assertThat(cluster.awaitResult(laterRead)).hasSize(1);
  }

  @Test
  void servesNoCachedRecordBelowNewFloor() {
    TailReader reader = followInRack();
    producer.appendSegments(4);
    reader.awaitEndOfLog();
    long snapshotOffset = publishSnapshot();
    trimLog();

    Failure failure = awaitFailure(startRead(1, ""));

    assertThat(failure.code()).isEqualTo(ErrorCode.BELOW_FLOOR);
    assertThat(failure.missingRange().orElseThrow().snapshot().orElseThrow().offset()).isEqualTo(snapshotOffset);
  }

  @Test
  void endsSlowReaderWhoseNextRecordFallsBelowFloor() {
    followInRack();
    List<Integer> deliverySizes = new ArrayList<>();
    CompletableFuture<Void> end = new CompletableFuture<>();
    AsyncSubscription slow = cluster.createClient(ClientOptions.builder().readWindowBytes(1024)).getAsyncClient()
        .subscribe(log, SubscriptionSpec.followFrom(0).withProxy(Optional.of(proxy.getAddress())),
            new SubscriptionListener() {
              @Override
              public void onRecords(ByteBuf batches, long fromOffset, long toOffset, long visibleOffset) {
                deliverySizes.add(batches.readableBytes());
              }

              @Override
              public void onFailure(TidemarkException exception) {
                end.completeExceptionally(exception);
              }
            });
    producer.startAppend(SEGMENT_BYTES / 2);
    runUntil("the first delivery", () -> !deliverySizes.isEmpty());
    producer.appendSegments(4);
    publishSnapshot();
    trimLog();
    cluster.runFor(ofMillis(100));

    slow.returnCredit(deliverySizes.getFirst());

    assertThat(awaitFailure(end).code()).isEqualTo(ErrorCode.BELOW_FLOOR);
    assertThat(deliverySizes).hasSize(1);
  }

  @Test
  void refusesEvictedConsumer() {
    followInRack();
    commitCommand(new ConsumerCommand.RegisterConsumer("indexer", 0, true, "", ""));
    producer.appendRecord();
    assertThat(cluster.awaitResult(startRead(0, "indexer"))).hasSize(1);

    commitCommand(new ConsumerCommand.EvictConsumer("indexer", "too slow"));

    assertThat(awaitFailure(startRead(0, "indexer")).code()).isEqualTo(ErrorCode.CONSUMER_EVICTED);
  }

  @Test
  void acceptsPositionFromLaterLeadership() {
    TailReader reader = followInRack();
    producer.appendRecord();
    transferLeadership(nodeB);
    producer.appendRecord();
    reader.awaitEndOfLog();
    long leaderEpochId = nodeB.findReplica(logId).orElseThrow().getVersion().endLeaderEpochId();

    assertThat(cluster.awaitResult(client.readRecords(log, createSpec(2, "").withLeaderEpochId(leaderEpochId))))
        .isEmpty();
    assertThat(awaitFailure(client.readRecords(log, createSpec(2, "").withLeaderEpochId(leaderEpochId + 2))).code())
        .isEqualTo(ErrorCode.HISTORY_DIVERGED);
  }

  @Test
  void servesNoCachedRecordOfDeletedLog() {
    Response.LogLocation other = cluster.createLog("refunds", Map.of("max-bytes", "64MiB"));
    cluster.awaitResult(client.readRecords(other, createSpec(0, "")));

    cluster.awaitResult(client.getAsyncClient().deleteLog(other, TIMEOUT));

    assertThat(awaitFailure(client.readRecords(other, createSpec(0, ""))).code()).isEqualTo(ErrorCode.UNKNOWN_LOG);
  }

  /** Returns once the proxy serves the reader. */
  private TailReader followInRack() {
    var reader = new TailReader(this, 0, ClientOptions.builder().rack(RACK));
    runUntil("a subscription at the proxy", () -> reader.servingNodeId == proxy.getHostId());
    return reader;
  }

  private SubscriptionSpec createSpec(long fromOffset, String consumerName) {
    return new SubscriptionSpec(fromOffset, false, false, 0, consumerName, TIMEOUT)
        .withProxy(Optional.of(proxy.getAddress()));
  }

  private CompletableFuture<List<CommittedLog.StoredRecord>> startRead(long fromOffset, String consumerName) {
    return client.readRecords(log, createSpec(fromOffset, consumerName));
  }

  private Failure awaitFailure(CompletableFuture<?> read) {
    TidemarkException exception = catchThrowableOfType(TidemarkException.class, () -> cluster.awaitResult(read));
    assertThat(exception).as("the failure of the read").isNotNull();
    return exception.getFailure();
  }

  private AtomicLong countUpstreamBytes() {
    var byteCount = new AtomicLong();
    cluster.getNetwork().addObserver(
        frame -> byteCount.addAndGet(frame.receiverId() == proxy.getHostId() ? frame.payload().readableBytes() : 0));
    return byteCount;
  }

  private MessageRule holdFramesToProxy(Class<? extends Response> type) {
    return cluster.getNetwork()
        .addRule(frame -> frame.receiverId() == proxy.getHostId() && type.isInstance(frame.message()));
  }

  private void cutProxyFromNodes() {
    cluster.getNodes().forEach(node -> cluster.getNetwork().cutLink(node.getNodeId(), proxy.getHostId()));
  }
}
