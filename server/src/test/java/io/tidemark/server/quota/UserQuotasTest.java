package io.tidemark.server.quota;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.model.Identity;
import io.tidemark.protocol.model.Quota;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class UserQuotasTest {
  private long rate = 100;
  private long nowNanos;
  private final UserQuotas quotas = new UserQuotas(user -> new Quota(user, rate, rate, 1), false, 64, () -> nowNanos);
  private final TokenBucket bucket = getUsage("batch").getAppends();

  @Test
  void savesOneSecondOfAnIdleHour() {
    bucket.recordTransfer(100);
    nowNanos += Duration.ofHours(1).toNanos();

    bucket.recordTransfer(300);

    assertThat(Duration.ofNanos(bucket.computeDelayNanos())).hasSeconds(2);
  }

  @Test
  void ticketWaitsOnlyForEarlierChargesAtTheCurrentRate() {
    bucket.recordTransfer(500);
    long ticket = bucket.chargeBytes(1_000_000);
    assertThat(Duration.ofNanos(bucket.computeDelayNanos(ticket))).hasSeconds(4);

    rate = 400;
    assertThat(Duration.ofNanos(bucket.computeDelayNanos(ticket))).hasSeconds(1);
    rate = Quota.UNLIMITED;
    assertThat(bucket.computeDelayNanos(ticket)).isZero();
  }

  @Test
  void eachUserGetsHalfOfTheFreeMemoryForDelayedBatches() {
    assertThat(Stream.of("a", "b", "c").map(this::reserveAllMemory)).containsExactly(32L, 16L, 8L);

    quotas.releaseMemory(getUsage("a"), 32);

    assertThat(reserveAllMemory("a")).isEqualTo(20);
  }

  @Test
  void nodesAndProxiesHaveNoQuota() {
    assertThat(Stream.of(Identity.ofNode(1), Identity.ofProxy("batch"), Identity.UNRESTRICTED))
        .allMatch(identity -> quotas.findUsage(identity).isEmpty());
  }

  private long reserveAllMemory(String user) {
    long sizeBytes = 0;
    while (quotas.tryReserveMemory(getUsage(user), 1)) {
      sizeBytes++;
    }
    return sizeBytes;
  }

  private UserUsage getUsage(String user) {
    return quotas.findUsage(Identity.ofUser(user)).orElseThrow();
  }
}
