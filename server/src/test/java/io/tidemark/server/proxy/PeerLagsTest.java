package io.tidemark.server.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** One of 15 proxies of a log with 150,000 records/s of 1 KB. Its peers' stripes reach back 1.5 s. */
class PeerLagsTest {
  private static final int PEER_COUNT = 14;
  private static final long RECORDS_PER_MILLI = 150;

  private final PeerLags lags = new PeerLags(24 << 20);
  private long nowMillis;

  PeerLagsTest() {
    lags.recordChunk(1_000_000, 1_000);
  }

  @Test
  void waitsOnlyForMoreLatePeersThanTheReplicasCanSupply() {
    runFor(2_000, 0, 3, 3_000);
    assertThat(lags.isAheadOfGroup()).isFalse();
    assertThat(lags.getGroupLagNanos()).isZero();

    runFor(250, 0, 4, 3_000);
    assertThat(lags.isAheadOfGroup()).isTrue();
    assertThat(lags.getGroupLagNanos()).isBetween(2_999_000_000L, 3_001_000_000L);

    runFor(250, 2_500, 4, 3_000);
    assertThat(lags.isAheadOfGroup()).isFalse();
  }

  @Test
  void waitsForNoPeerThatIsTooLate() {
    runFor(2_000, 0, PEER_COUNT, 9_000);

    assertThat(lags.isAheadOfGroup()).isFalse();
  }

  @Test
  void leavesItsPeersOnlyWhileItIsLateAlone() {
    runFor(1_000, 5_000, 0, 0);
    assertThat(lags.isIsolated()).as("the announcements may precede a common stall").isFalse();
    runFor(2_000, 5_000, PEER_COUNT, 5_000);
    assertThat(lags.isIsolated()).isFalse();

    runFor(1_500, 5_000, 0, 0);
    assertThat(lags.isIsolated()).isTrue();

    runFor(250, 1_000, 0, 0);
    assertThat(lags.isIsolated()).isFalse();
  }

  private void runFor(int durationMillis, long ownLagMillis, int latePeerCount, long peerLagMillis) {
    List<Long> peerLags = Stream.concat(Collections.nCopies(latePeerCount, peerLagMillis * RECORDS_PER_MILLI).stream(),
        Collections.nCopies(PEER_COUNT - latePeerCount, 0L).stream()).toList();
    for (int millis = 0; millis < durationMillis; millis += 250) {
      nowMillis += 250;
      lags.addSample(nowMillis * 1_000_000, nowMillis * RECORDS_PER_MILLI, ownLagMillis * RECORDS_PER_MILLI, peerLags);
    }
  }
}
