package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.model.Decision;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DecisionPagesTest {
  @Test
  void startsAfterExpiredDecisionsButFailsIfLaterOnesExpire() {
    Map<Long, List<Decision>> pagesByFromId =
        Map.of(1L, List.of(createDecision(5)), 6L, List.of(createDecision(6)), 7L, List.of(createDecision(9)));
    List<Long> passedIds = new ArrayList<>();

    assertThatThrownBy(() -> TidemarkAdmin.readDecisionPages(1, id -> pagesByFromId.getOrDefault(id, List.of()),
        decision -> passedIds.add(decision.decisionId()))).hasMessageContaining("7 to 8 expired");

    assertThat(passedIds).containsExactly(5L, 6L);
  }

  private static Decision createDecision(long decisionId) {
    return new Decision(decisionId, Decision.Type.POLICY_CHANGE, 0, "", "", "", 0, 0, 0, Map.of(), List.of(), List.of(),
        "", "");
  }
}
