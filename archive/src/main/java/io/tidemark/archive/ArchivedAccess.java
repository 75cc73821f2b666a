package io.tidemark.archive;

import io.tidemark.protocol.model.Grant;
import java.util.List;
import java.util.Set;

/** The grants on one log, and the tokens of the users that have them. */
public record ArchivedAccess(List<Grant> grants, List<Token> tokens) {
  public static final ArchivedAccess EMPTY = new ArchivedAccess(List.of(), List.of());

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

  /** Compares without regard to order. */
  public boolean hasSameContent(ArchivedAccess other) {
    return Set.copyOf(grants).equals(Set.copyOf(other.grants)) && Set.copyOf(tokens).equals(Set.copyOf(other.tokens));
  }
}
