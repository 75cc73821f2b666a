package io.tidemark.http.operations;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.model.Identity;
import io.tidemark.protocol.model.Quota;
import io.tidemark.server.quota.UserQuotas;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
  private final MemoryBudget budget = new MemoryBudget(100, new UserQuotas(
      user -> user.equals("batch") ? new Quota(user, 1, Quota.UNLIMITED, Quota.UNLIMITED) : null, false, 0, () -> 0));

  @Test
  void leavesHalfOfMemoryToOthersWhileQuotaDelaysRequests() {
    openReservation("batch").addBytes(25);
    openReservation("batch").addBytes(25);

    try (MemoryBudget.Reservation third = openReservation("batch")) {
      assertThatThrownBy(() -> third.addBytes(1)).hasMessageContaining("a user with a quota");
    }
    openReservation("shop").addBytes(25);
    openReservation("shop").addBytes(25);
  }

  @Test
  void admitsSingleLargeRequestOfUserWithQuota() {
    assertThatCode(() -> openReservation("batch").addBytes(90)).doesNotThrowAnyException();
  }

  private MemoryBudget.Reservation openReservation(String user) {
    return budget.openReservation(Identity.ofUser(user));
  }
}
