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

  /** A node that has missed a confirmation is the only one that suspends the rights. */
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

  /** The node has applied the suspension and the confirmation as an older release, without effect. */
  @Test
  void suspendsNoRightsAfterTheReceiptOfThatRestore() {
    applyChange(new AccessChange.AddGrant(new Grant("service", Right.READ, "orders")), Optional.empty());
    policy.applyRecord(++nextOffset, AccessRecord.createReceipt(7, "admin", 0), FormatVersion.V3);

    applyChange(new AccessChange.SuspendRights(7), Optional.empty());

    assertThat(policy.hasRecordedRestore(7)).isTrue();
    assertThat(policy.isSuspended()).isFalse();
    applyChange(new AccessChange.SuspendRights(8), Optional.empty());
    assertThat(policy.isSuspended()).isTrue();
  }

  @Test
  void statesTheOffsetFromWhichItKnowsAllRevocations() {
    for (int index = 0; index <= RevocationHistory.MAX_ENTRY_COUNT; index++) {
      applyChange(new AccessChange.RemoveToken("token-" + index), Optional.empty());
    }
    var restarted = new AccessPolicy();
    restarted.restoreImage(policy.createImage());

    assertThat(restarted.listRevocations().fromOffset()).isEqualTo(2);
    assertThat(restarted.listRevocations().tokenIds()).hasSize(RevocationHistory.MAX_ENTRY_COUNT).startsWith("token-1");
  }

  private void applyChange(AccessChange change, Optional<AccessRecord.Sender> sender) {
    nextOffset++;
    policy.applyRecord(nextOffset, new AccessRecord(nextOffset, "", 0, change, 0, sender), FormatVersion.CURRENT);
  }
}
