package io.tidemark.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.AccessChange;
import io.tidemark.protocol.model.Grant;
import io.tidemark.protocol.model.Identity;
import io.tidemark.protocol.model.Right;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AccessPolicyTest {
  private static final Grant GRANT = new Grant("service", Right.READ, "orders");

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
    policy.applyRecord(++nextOffset, createReceipt(7), FormatVersion.V3);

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

  @Test
  void recoversUnconfirmedSuspensionFromImageOfOlderRelease() {
    applyChange(new AccessChange.AddGrant(GRANT), Optional.empty());
    applyAsOlderRelease(AccessRecord.createSuspension(7, true, "node", 0));
    applyAsOlderRelease(createReceipt(7));
    assertThat(upgradePolicy().isSuspended()).isFalse();
    assertThat(upgradePolicy().hasRecordedRestore(7)).isTrue();

    applyAsOlderRelease(AccessRecord.createSuspension(8, true, "node", 0));

    AccessPolicy upgraded = upgradePolicy();
    assertThat(upgraded.isSuspended()).isTrue();
    assertThat(upgraded.findUnconfirmedRestore()).contains(SuspensionTokens.getSuspensionToken(8));
    upgraded.applyRecord(++nextOffset,
        new AccessRecord(nextOffset, "", 0, new AccessChange.ConfirmRights(), 0, Optional.empty()), FormatVersion.V4);
    policy.restoreImage(upgraded.createImage());
    assertThat(policy.isSuspended()).isFalse();
  }

  @Test
  void recoversNoSuspensionOfRestoreWithoutRights() {
    applyAsOlderRelease(AccessRecord.createSuspension(7, false, "node", 0));
    applyChange(new AccessChange.AddGrant(GRANT), Optional.empty());

    assertThat(upgradePolicy().isSuspended()).isFalse();
    assertThat(upgradePolicy().hasRecordedRestore(7)).isTrue();
  }

  /** A known issue: an older release keeps the tokens of only 1,024 changes. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void expectedToFailRecoversRestoreAfter1024ChangesUnderOlderRelease(boolean isConfirmed) {
    applyAsOlderRelease(AccessRecord.createSuspension(7, true, "node", 0));
    if (isConfirmed) {
      applyAsOlderRelease(createReceipt(7));
    }
    for (int index = 0; index < 1023; index++) {
      applyChange(new AccessChange.AddGrant(GRANT), Optional.empty());
    }
    assertThat(upgradePolicy().hasRecordedRestore(7)).isTrue();

    applyChange(new AccessChange.AddGrant(GRANT), Optional.empty());

    // This assertion fails once the bug is fixed.
    assertThat(upgradePolicy().hasRecordedRestore(7)).isFalse();
  }

  private static AccessRecord createReceipt(long restoreId) {
    return AccessRecord.createReceipt(SuspensionTokens.getSuspensionToken(restoreId), "admin", 0);
  }

  /** Release 0.3.0 skips the record's last field. */
  private void applyAsOlderRelease(AccessRecord record) {
    policy.applyRecord(++nextOffset, new AccessRecord(record.token(), record.actor(), record.timeMillis(),
        record.adaptToFormat(FormatVersion.V3).change(), 0, Optional.empty()), FormatVersion.V3);
  }

  /** Returns the policy of a node that starts from the fields that release 0.3.0 stores. */
  private AccessPolicy upgradePolicy() {
    AccessPolicy.Image image = policy.createImage();
    var upgraded = new AccessPolicy();
    upgraded.restoreImage(new AccessPolicy.Image(image.nextOffset(), image.grants(), image.tokens(),
        image.recentRequests(), image.stampedRequests(), image.quotas(), 0, false, List.of(), Optional.empty(),
        Optional.empty()));
    return upgraded;
  }

  private void applyChange(AccessChange change, Optional<AccessRecord.Sender> sender) {
    nextOffset++;
    policy.applyRecord(nextOffset, new AccessRecord(nextOffset, "", 0, change, 0, sender), FormatVersion.CURRENT);
  }
}
