package io.tidemark.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.AccessChange;
import io.tidemark.protocol.model.Grant;
import io.tidemark.protocol.model.Identity;
import io.tidemark.protocol.model.Right;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class AccessPolicyTest {
  private final AccessPolicy policy = new AccessPolicy();
  private long nextOffset;

  /** A node that was upgraded after the confirmation is the only one that suspends the rights again. */
  @Test
  void appliesARevocationButNoConfirmationOfARevocableAdminWhileSuspended() {
    Grant revoked = new Grant("former", Right.READ, "orders");
    applyChange(new AccessChange.AddGrant(revoked), Optional.empty());
    applyChange(new AccessChange.AddGrant(new Grant("deploy", Right.ADMIN, "*")), Optional.empty());
    applyChange(new AccessChange.SuspendRights(7), Optional.empty());
    var sender = Optional.of(new AccessRecord.Sender(Identity.ofUser("deploy"), true));

    applyChange(new AccessChange.RemoveGrant(revoked), sender);
    applyChange(new AccessChange.ConfirmRights(), sender);

    assertThat(policy.containsGrant(revoked)).isFalse();
    assertThat(policy.isSuspended()).isTrue();
  }

  private void applyChange(AccessChange change, Optional<AccessRecord.Sender> sender) {
    nextOffset++;
    policy.applyRecord(nextOffset, new AccessRecord(nextOffset, "", 0, change, 0, sender), FormatVersion.CURRENT);
  }
}
