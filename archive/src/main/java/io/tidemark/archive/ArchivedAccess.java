package io.tidemark.archive;

import io.tidemark.protocol.model.Grant;
import io.tidemark.protocol.model.Quota;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The grants on one log, and the tokens and quotas of the users that have them. */
public record ArchivedAccess(List<Grant> grants, List<Token> tokens, List<Quota> quotas) {
  public static final ArchivedAccess EMPTY = new ArchivedAccess(List.of(), List.of(), List.of());

  /** A token's hash, from which its secret cannot be derived. {@code expiresMillis} is 0 for never. */
  public record Token(String user, String hash, long expiresMillis) {}

  /**
   * Returns the tokens on which all of {@code accesses} that know their user agree, so that a log with an older
   * manifest brings no revoked token back.
   */
  public static List<Token> listAgreedTokens(List<ArchivedAccess> accesses) {
    return accesses.stream().flatMap(access -> access.tokens.stream()).distinct()
        .filter(token -> accesses.stream().allMatch(access -> access.tokens.contains(token)
            || access.grants.stream().noneMatch(grant -> grant.user().equals(token.user()))))
        .toList();
  }

  /** Returns each user's quota according to the last of {@code accesses} that knows the user. */
  public static List<Quota> listLatestQuotas(List<ArchivedAccess> accesses) {
    Map<String, Quota> quotasByUser = new TreeMap<>();
    for (ArchivedAccess access : accesses) {
      access.grants.forEach(grant -> quotasByUser.remove(grant.user()));
      access.quotas.forEach(quota -> quotasByUser.put(quota.user(), quota));
    }
    return List.copyOf(quotasByUser.values());
  }

  /** Compares without regard to order. */
  public boolean hasSameContent(ArchivedAccess other) {
    return Set.copyOf(grants).equals(Set.copyOf(other.grants)) && Set.copyOf(tokens).equals(Set.copyOf(other.tokens))
        && Set.copyOf(quotas).equals(Set.copyOf(other.quotas));
  }
}
