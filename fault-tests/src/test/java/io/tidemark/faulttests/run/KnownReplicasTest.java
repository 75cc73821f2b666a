package io.tidemark.faulttests.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Response;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class KnownReplicasTest {
  private static final TidemarkException DENIAL =
      TidemarkException.of(Failure.of(ErrorCode.INVALID_ARGUMENT, "node 1 has no replica of log 'faults'"));

  private final KnownReplicas replicas = new KnownReplicas();

  @BeforeEach
  void initializeReplicas() {
    replicas.initialize(createLocation(10), 6);
  }

  @Test
  void reportsDenialWhileTheReplicasWereUnchanged() {
    assertThat(replicas.registerDenial(DENIAL, replicas.getPlacementVersion())).isTrue();

    assertThat(replicas.updateLocation(() -> createLocation(10))).containsExactly(DENIAL.getMessage());
  }

  @Test
  void excusesDenialThatOverlapsAMove() {
    replicas.registerDenial(DENIAL, replicas.getPlacementVersion());

    assertThat(replicas.updateLocation(() -> createLocation(11))).isEmpty();
  }

  @Test
  void judgesDenialOnlyByALookupThatBeganAfterIt() {
    assertThat(replicas.updateLocation(() -> {
      replicas.registerDenial(DENIAL, replicas.getPlacementVersion());
      return createLocation(10);
    })).isEmpty();

    assertThat(replicas.updateLocation(() -> createLocation(10))).containsExactly(DENIAL.getMessage());
  }

  private static Response.LogLocation createLocation(long placementVersion) {
    return new Response.LogLocation(7, "faults", List.of(), 0, List.of(1), placementVersion);
  }
}
