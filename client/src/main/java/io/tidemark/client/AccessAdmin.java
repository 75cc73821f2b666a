package io.tidemark.client;

import io.tidemark.protocol.Names;
import io.tidemark.protocol.Tokens;
import io.tidemark.protocol.message.AccessChange;
import io.tidemark.protocol.message.AccessList;
import io.tidemark.protocol.message.AccessRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Grant;
import io.tidemark.protocol.model.Quota;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Optional;

/**
 * Operations on grants, tokens and quotas. Each blocks until it is committed in the metadata log or answered. A change
 * that fails with the code OUTCOME_UNKNOWN may still take effect. Thread-safe.
 */
public final class AccessAdmin {
  private final BlockingClient client;

  /** A token that was just created. The cluster keeps only its hash, so {@code token} cannot be shown again. */
  public record NewToken(String tokenId, String token) {
    /** Omits the token. */
    @Override
    public String toString() {
      return "token " + tokenId;
    }
  }

  AccessAdmin(BlockingClient client) {
    this.client = client;
  }

  /** Adds a grant, unless it exists. Needs the right {@code admin} on every log that the grant matches. */
  public void addGrant(Grant grant) {
    commitChange(new AccessChange.AddGrant(grant.requireValid()));
  }

  /** Removes exactly this grant; fails with INVALID_ARGUMENT if it does not exist. */
  public void removeGrant(Grant grant) {
    commitChange(new AccessChange.RemoveGrant(grant.requireValid()));
  }

  /** Like {@link #removeGrant}, for a grant that a refused restore has added. A later restore may add it again. */
  public void rollBackGrant(Grant grant) {
    commitChange(new AccessChange.RollBackGrant(grant.requireValid()));
  }

  /**
   * Creates a token that identifies {@code user}. Needs the right {@code admin} on {@code *}.
   *
   * @param validity empty for a token that is valid until it is revoked
   */
  public NewToken createToken(String user, Optional<Duration> validity) {
    String token = Tokens.generateToken();
    String hash = Tokens.computeHash(token);
    importToken(user, hash, validity);
    return new NewToken(Tokens.getTokenId(hash), token);
  }

  /** Like {@link #createToken}, for an existing token of which only the hash is known. */
  public void importToken(String user, String hash, Optional<Duration> validity) {
    if (validity.isPresent() && validity.get().toMillis() <= 0) {
      throw new IllegalArgumentException("validity=" + validity.get() + " must be at least 1 ms");
    }
    commitChange(new AccessChange.AddToken(Names.requireValidName("user name", user), hash,
        validity.map(Duration::toMillis).orElse(0L)));
  }

  /** Revokes a token, also for the connections that it has opened. */
  public void revokeToken(String tokenId) {
    commitChange(new AccessChange.RemoveToken(tokenId));
  }

  /** Replaces the quota of a user, also for open connections. Needs the right {@code admin} on {@code *}. */
  public void setQuota(Quota quota) {
    commitChange(AccessChange.SetQuota.of(quota));
  }

  /** Like {@link #setQuota}, but keeps the limits that are empty. Returns the user's quota afterwards. */
  public Quota updateQuota(String user, Optional<Long> appendBytesPerSecond, Optional<Long> readBytesPerSecond,
      Optional<Long> connections) {
    commitChange(new AccessChange.SetQuota(user, appendBytesPerSecond, readBytesPerSecond, connections));
    return listAccess().quotas().stream().filter(quota -> quota.user().equals(user)).findAny()
        .orElse(Quota.createUnlimited(user));
  }

  /** Removes all limits of a user; fails with INVALID_ARGUMENT if it has none. */
  public void removeQuota(String user) {
    commitChange(new AccessChange.RemoveQuota(user));
  }

  /**
   * Ends the suspension of all grants and tokens that follows a disk restore of the metadata log, if there is one.
   * First repeat the revocations since the copy. Needs the certificate of a user in {@code admin-users}.
   */
  public void confirmRights() {
    commitChange(new AccessChange.ConfirmRights());
  }

  /** Returns this client's identity, its own grants, tokens and quota, and those that it may manage. */
  public AccessList listAccess() {
    return client.callAnyNode(new AccessRequest.ListAccess(), AccessList.class);
  }

  private void commitChange(AccessChange change) {
    client.callAnyNode(new AccessRequest.ChangeAccess(new SecureRandom().nextLong() | 1, change), Response.Done.class);
  }
}
