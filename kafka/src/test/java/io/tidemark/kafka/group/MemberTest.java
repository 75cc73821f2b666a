package io.tidemark.kafka.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.kafka.wire.ClientSoftware;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class MemberTest {
  @Test
  void assumesNoPollIntervalForAiokafka() {
    assertThat(Member.computeMaxPollIntervalMillis(ClientSoftware.UNNAMED, 5, 10_000))
        .isGreaterThan((int) Duration.ofDays(20).toMillis());
    assertThat(Member.computeMaxPollIntervalMillis(ClientSoftware.OTHER, 5, 10_000)).isEqualTo(10_000);
    assertThat(Member.computeMaxPollIntervalMillis(ClientSoftware.UNNAMED, 1, 10_000)).isEqualTo(10_000);
  }
}
