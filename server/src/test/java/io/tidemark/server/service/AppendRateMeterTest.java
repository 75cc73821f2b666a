package io.tidemark.server.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class AppendRateMeterTest {
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final int ENTRY_BYTES = 1000;
  private static final int ENTRY_INTERVAL_MILLIS = 10;
  private static final long BYTES_PER_SECOND = 100_000;

  private final AppendRateMeter meter = new AppendRateMeter();
  private long bytePosition;

  @Test
  void catchingUpDoesNotCountAsAppending() {
    meter.addSample(0, 0);
    applyEntries(0, 700_000);
    meter.addSample(TimeUnit.SECONDS.toNanos(2), bytePosition);
    assertThat(meter.getBytesPerSecond()).isCloseTo(BYTES_PER_SECOND, withinPercentage(1));
  }

  @Test
  void rateIsThePresentOneOnceTheReplicaHasCaughtUp() {
    meter.addSample(0, 0);
    applyEntries(0, 10);
    applyEntries(700_000, 700_010);
    meter.addSample(TimeUnit.SECONDS.toNanos(1), bytePosition);
    applyEntries(700_010, 701_010);
    meter.addSample(TimeUnit.SECONDS.toNanos(2), bytePosition);
    assertThat(meter.getBytesPerSecond()).isCloseTo(BYTES_PER_SECOND, withinPercentage(1));
  }

  @Test
  void idleTimeBeforeTheSamplesDoesNotLowerTheRate() {
    applyEntries(0, 10);
    meter.addSample(TimeUnit.SECONDS.toNanos(3600), bytePosition);
    applyEntries(3_600_000, 3_602_000);
    meter.addSample(TimeUnit.SECONDS.toNanos(3602), bytePosition);
    assertThat(meter.getBytesPerSecond()).isCloseTo(BYTES_PER_SECOND, withinPercentage(1));
  }

  private void applyEntries(long fromMillis, long toMillis) {
    for (long millis = fromMillis; millis < toMillis; millis += ENTRY_INTERVAL_MILLIS) {
      meter.addEntryTime(START_MILLIS + millis);
      bytePosition += ENTRY_BYTES;
    }
  }
}
