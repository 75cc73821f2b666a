package io.tidemark.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ClusterClockTest {
  private static final long NOW_MILLIS = 1_800_000_000_000L;

  private long uptimeMillis;
  private final ClusterClock clock = new ClusterClock(() -> uptimeMillis * 1_000_000, () -> NOW_MILLIS + uptimeMillis);

  @Test
  void keepsItsOwnTimeAgainstHalfOfTheNodes() {
    clock.recordPeerTime(2, NOW_MILLIS + 60_000);
    assertThat(clock.getTimeMillis()).isEqualTo(NOW_MILLIS);

    clock.recordPeerTime(3, NOW_MILLIS);
    clock.recordPeerTime(4, NOW_MILLIS + 60_000);
    clock.recordPeerTime(5, 0);
    assertThat(clock.getTimeMillis()).isEqualTo(NOW_MILLIS);
  }

  @Test
  void ignoresHeartbeatsThatWaitedDuringAPauseButFollowsALastingChange() {
    recordTimeOfBothPeers(NOW_MILLIS);
    uptimeMillis = 60_000;
    recordTimeOfBothPeers(NOW_MILLIS + 800);
    assertThat(clock.getTimeMillis()).isEqualTo(NOW_MILLIS + 60_000);

    uptimeMillis = 64_000;
    recordTimeOfBothPeers(NOW_MILLIS + 4_800);
    assertThat(clock.getTimeMillis()).isEqualTo(NOW_MILLIS + 4_800);
  }

  private void recordTimeOfBothPeers(long timeMillis) {
    clock.recordPeerTime(2, timeMillis);
    clock.recordPeerTime(3, timeMillis);
  }
}
