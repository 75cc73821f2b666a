package io.tidemark.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.record.RecordBatches;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ParallelSubscriptionTest implements SubscriptionListener {
  private static final int WINDOW_BYTES = 8 << 20;
  /** More than one link carries. */
  private static final int HIGH_BYTES_PER_MILLI = 15_000;

  private final ScriptedCluster cluster = new ScriptedCluster();
  private final Set<Long> leaderEpochIds = new LinkedHashSet<>();
  private BandwidthLimitedSources sources;
  private AsyncSubscription subscription;
  private TidemarkException failure;
  private int listenerBytesPerMilli = Integer.MAX_VALUE;
  private int heldBytes;
  private long appendedBytes;
  private long nextOffset;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Override
  public void onHistory(long leaderEpochId) {
    leaderEpochIds.add(leaderEpochId);
  }

  @Override
  public void onRecords(ByteBuf batches, long fromOffset, long toOffset, long visibleOffset) {
    for (int index = batches.readerIndex(); index < batches.writerIndex()
        && RecordBatches.getBaseOffset(batches, index) == nextOffset; nextOffset++) {
      index += RecordBatches.verifyChecksum(batches, index);
    }
    assertThat(toOffset).isEqualTo(nextOffset);
    assertThat(batches.readableBytes()).isEqualTo((toOffset - fromOffset) * sources.getBatchBytes());
    heldBytes += batches.readableBytes();
  }

  @Override
  public void onFailure(TidemarkException exception) {
    failure = exception;
  }

  /** The slowest link needs 33 ms for one request of 64 KiB. */
  @ParameterizedTest
  @CsvSource({"10, 100", "1000, 100", "1048576, 1000"})
  void staysCurrentOverUnequalLinks(int recordBytes, long maxLagMillis) {
    subscribe(recordBytes);
    System.arraycopy(new int[]{2_000, 6_000, 9_000, 13_000}, 0, sources.bytesPerMilli, 2, 4);
    runLoad(HIGH_BYTES_PER_MILLI, 4_000);

    assertThat(runLoad(HIGH_BYTES_PER_MILLI, 2_000)).isLessThan(maxLagMillis);
    assertThat(sources.sentBytes[1]).as("bytes from the leader").isZero();
  }

  @Test
  void sendsNoDuplicatesInSteadyState() {
    startBlocks();
    long initialBytes = Arrays.stream(sources.sentBytes).sum();

    runLoad(HIGH_BYTES_PER_MILLI, 2_000);

    assertThat(Arrays.stream(sources.sentBytes).sum() - initialBytes).isLessThan(HIGH_BYTES_PER_MILLI * 2_020L);
  }

  @Test
  void usesOneConnectionWhileThatSuffices() {
    subscribe(1000);
    runLoad(5_000, 2_000);
    assertThat(sources.fetchCount).isZero();

    runLoad(HIGH_BYTES_PER_MILLI, 1_000);
    assertThat(sources.streams).hasSize(4);

    runLoad(1_000, 11_000);
    assertThat(sources.streams).hasSize(1);
    assertThat(nextOffset).isEqualTo(sources.endOffset);
  }

  @Test
  void slowListenerFetchesNoBlocks() {
    subscribe(1000);
    listenerBytesPerMilli = 1_000;

    assertThat(runLoad(5_000, 10_000)).isGreaterThan(5_000);
    assertThat(sources.fetchCount).isZero();
  }

  @Test
  void asksNodesOfRelease040ForNoBlocks() {
    subscribe(1000);
    sources.servesBlocks = false;

    runLoad(HIGH_BYTES_PER_MILLI, 2_000);

    assertThat(sources.fetchCount).isZero();
    assertThat(nextOffset).isPositive();
  }

  @Test
  void movesTheRequestsOfAPausedSource() {
    startBlocks();
    cluster.pauseNode(3);
    sources.bytesPerMilli[3] = 0;

    assertThat(runLoad(HIGH_BYTES_PER_MILLI, 500)).isLessThan(100);
    assertThat(runLoad(HIGH_BYTES_PER_MILLI, 3_000)).isLessThan(30);
  }

  @Test
  void movesTheRequestsOfAKilledSourceAtOnce() {
    startBlocks();
    cluster.killNode(3);

    assertThat(runLoad(HIGH_BYTES_PER_MILLI, 1_000)).isLessThan(20);
  }

  @Test
  void boundsTheBufferedBytesWhileTheListenerIsBlocked() {
    startBlocks();
    long initialBytes = Arrays.stream(sources.sentBytes).sum();
    listenerBytesPerMilli = 0;

    runLoad(HIGH_BYTES_PER_MILLI, 4_000);
    assertThat(Arrays.stream(sources.sentBytes).sum() - initialBytes).isLessThan(3L * WINDOW_BYTES + (1 << 20));

    listenerBytesPerMilli = Integer.MAX_VALUE;
    runLoad(0, 3_000);
    assertThat(nextOffset).isEqualTo(sources.endOffset);
  }

  @Test
  void keepsItsSourcesAcrossAChangeOfLeadership() {
    startBlocks();
    long firstOffset = sources.endOffset + 100;
    sources.leaderEpochIds = (nodeId, offset) -> offset < firstOffset ? 1 : 2;

    assertThat(runLoad(HIGH_BYTES_PER_MILLI, 200)).isLessThan(20);
    assertThat(leaderEpochIds).containsExactly(1L, 2L);
    assertThat(sources.streams).hasSize(4);
  }

  @Test
  void neverMergesBlocksOfTwoHistories() {
    startBlocks();
    long firstOffset = sources.endOffset + 100;
    sources.leaderEpochIds = (nodeId, offset) -> offset < firstOffset ? 1 : 2 + nodeId % 2;

    sources.endOffset = firstOffset + 10_000;
    for (int millis = 0; millis < 1_000 && failure == null; millis++) {
      sources.runStep();
    }

    assertThat(leaderEpochIds).hasSize(2);
    assertThat(failure.getCode()).isEqualTo(ErrorCode.HISTORY_DIVERGED);
  }

  @Test
  void confirmsARefusalAtTheExactOffsetBeforeReportingIt() {
    startBlocks();

    sources.streams.get(1).request.refuse(ErrorCode.BELOW_FLOOR);
    assertThat(failure).isNull();

    ScriptedCluster.Request request = cluster.takeLogRequests(0).get(0);
    assertThat(request.message()).hasFieldOrPropertyWithValue("fromOffset", nextOffset);
    request.refuse(ErrorCode.BELOW_FLOOR);
    assertThat(failure.getCode()).isEqualTo(ErrorCode.BELOW_FLOOR);
  }

  private void subscribe(int recordBytes) {
    sources = new BandwidthLimitedSources(cluster, recordBytes);
    subscription = cluster.connectClient(ClientOptions.builder().readWindowBytes(WINDOW_BYTES).build())
        .subscribe(ScriptedCluster.LOCATION, SubscriptionSpec.followFrom(0), this);
  }

  private void startBlocks() {
    subscribe(1000);
    runLoad(HIGH_BYTES_PER_MILLI, 2_500);
    assertThat(sources.streams).hasSize(4);
  }

  /** Returns the highest lag of the reader, in milliseconds of appends. */
  private long runLoad(int bytesPerMilli, int durationMillis) {
    long maxLagBytes = 0;
    for (int millis = 0; millis < durationMillis; millis++) {
      appendedBytes += bytesPerMilli;
      sources.endOffset = appendedBytes / sources.getBatchBytes();
      sources.runStep();
      int usedBytes = Math.min(heldBytes, listenerBytesPerMilli);
      heldBytes -= usedBytes;
      subscription.returnCredit(usedBytes);
      maxLagBytes = Math.max(maxLagBytes, (sources.endOffset - nextOffset) * sources.getBatchBytes());
    }
    assertThat(failure).isNull();
    return maxLagBytes / Math.max(1, bytesPerMilli);
  }
}
