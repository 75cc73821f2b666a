package io.tidemark.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
class CampaignLimiterTest {
  private static final long LEASE_NANOS = 300;

  private final AtomicLong clock = new AtomicLong();
  private final CampaignLimiter limiter = new CampaignLimiter(clock::get, LEASE_NANOS);
  private final List<String> grantedNames = new ArrayList<>();
  private final List<CampaignLimiter.Permit> holders =
      Stream.generate(() -> limiter.createPermit(() -> {})).limit(CampaignLimiter.MAX_CAMPAIGN_COUNT).toList();
  private final CampaignLimiter.Permit first = limiter.createPermit(() -> grantedNames.add("first"));
  private final CampaignLimiter.Permit second = limiter.createPermit(() -> grantedNames.add("second"));

  @BeforeEach
  void exceedLimit() {
    assertThat(holders).allMatch(CampaignLimiter.Permit::tryAcquire);
    assertThat(List.of(first, second)).noneMatch(CampaignLimiter.Permit::tryAcquire);
  }

  @Test
  void grantsReleasedPermitToTheLogWithAWaitingClient() {
    second.raisePriority(1);
    holders.getFirst().release();

    assertThat(grantedNames).containsExactly("second");
    assertThat(first.tryAcquire()).isFalse();
  }

  @Test
  void skipsLogThatHasFoundALeaderWhileQueued() {
    first.release();
    holders.forEach(CampaignLimiter.Permit::release);

    assertThat(grantedNames).containsExactly("second");
  }

  @Test
  void grantsExpiredPermitsInTheOrderOfTheQueue() {
    clock.set(LEASE_NANOS);

    assertThat(second.tryAcquire()).isTrue();
    assertThat(grantedNames).containsExactly("first", "second");
  }
}
