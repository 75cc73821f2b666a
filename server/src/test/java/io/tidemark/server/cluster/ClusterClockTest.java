package io.tidemark.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ClusterClockTest {
  private static final long NOW_MILLIS = 1_800_000_000_000L;

  private long uptimeMillis;
  private long clockErrorMillis;
  private final ClusterClock clock =
      new ClusterClock(() -> uptimeMillis * 1_000_000, () -> NOW_MILLIS + uptimeMillis + clockErrorMillis);

  @Test
  void keepsItsOwnTimeAgainstHalfOfTheNodes() {
    clock.recordPeerTime(2, NOW_MILLIS + 60_000, 0);
    assertThat(clock.getTimeMillis()).isEqualTo(NOW_MILLIS);

    clock.recordPeerTime(3, NOW_MILLIS, 0);
    clock.recordPeerTime(4, NOW_MILLIS + 60_000, 0);
    clock.recordPeerTime(5, 0, 0);
    assertThat(clock.getTimeMillis()).isEqualTo(NOW_MILLIS);
  }

  @Test
  void correctsClockThatIsSlightlyBehindDespiteDelayedHeartbeats() {
    clockErrorMillis = -300;
    recordTimeOfBothPeers(NOW_MILLIS);
    assertThat(clock.getTimeMillis()).isEqualTo(NOW_MILLIS);

    uptimeMillis = 1_000;
    recordTimeOfBothPeers(NOW_MILLIS + 100);
    assertThat(clock.getTimeMillis()).isEqualTo(NOW_MILLIS + 1_000);
  }

  @Test
  void ignoresOnePeerThatIsSlightlyAhead() {
    clock.recordPeerTime(2, NOW_MILLIS + 4_000, 0);
    clock.recordPeerTime(3, NOW_MILLIS, 0);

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

  @Test
  void keepsItsCorrectionWhenOnePeerAndThenBothAreSilent() {
    clockErrorMillis = 600_000;
    recordTimeOfBothPeers(NOW_MILLIS);

    uptimeMillis = 60_000;
    clock.recordPeerTime(2, NOW_MILLIS + uptimeMillis, 0);
    assertThat(clock.getTimeMillis()).isEqualTo(NOW_MILLIS + uptimeMillis);

    uptimeMillis = 120_000;
    assertThat(clock.getTimeMillis()).isEqualTo(NOW_MILLIS + uptimeMillis);
  }

  @Test
  void breaksATieAfterItsStartByThePeersAgreedTime() {
    clock.recordPeerTime(2, NOW_MILLIS - 600_000, NOW_MILLIS);
    assertThat(clock.getTimeMillis()).isEqualTo(NOW_MILLIS);

    clockErrorMillis = 600_000;
    uptimeMillis = 60_000;
    clock.recordPeerTime(3, NOW_MILLIS + uptimeMillis, 0);
    assertThat(clock.getTimeMillis()).isEqualTo(NOW_MILLIS + uptimeMillis);
  }

  @Test
  void followsAStepThatItSharesWithItsOnlyPeerOrThatFollowsALongSilence() {
    recordTimeOfBothPeers(NOW_MILLIS);
    uptimeMillis = 60_000;
    clockErrorMillis = 600_000;
    assertThat(clock.getTimeMillis()).isEqualTo(NOW_MILLIS + 660_000);

    clock.recordPeerTime(2, NOW_MILLIS + 660_000, NOW_MILLIS + 60_000);
    assertThat(clock.getTimeMillis()).isEqualTo(NOW_MILLIS + 660_000);
    assertThat(clock.getAgreedTimeMillis()).isEqualTo(NOW_MILLIS + 660_000);
  }

  /** Nothing shows which of two clocks is right. ClockStepTest covers the lookups after the correction. */
  @Test
  void followsItsOwnClockAndItsCorrectionInATieWithoutAnEarlierMajority() {
    clockErrorMillis = 600_000;
    clock.recordPeerTime(2, NOW_MILLIS, 0);
    assertThat(clock.getTimeMillis()).isEqualTo(NOW_MILLIS + 600_000);

    clockErrorMillis = 0;

    assertThat(clock.getTimeMillis()).isEqualTo(NOW_MILLIS);
  }

  private void recordTimeOfBothPeers(long timeMillis) {
    clock.recordPeerTime(2, timeMillis, 0);
    clock.recordPeerTime(3, timeMillis, 0);
  }
}
