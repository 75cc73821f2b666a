package io.tidemark.archive;

import io.tidemark.protocol.model.Grant;
import io.tidemark.protocol.model.Quota;
import java.util.List;
import java.util.Set;

/**
 * The grants on one log, and the tokens and quotas of the users that have them; or all those of a cluster.
 *
 * @param clusterUuid empty if release 0.3.0 wrote the rights, which then have no version
 * @param position the offset in the metadata log that follows the last change; 0 if the node had not read that log
 * @param changeMillis the time of the last change, which rises with every change; 0 if it is unknown
 */
public record ArchivedAccess(List<Grant> grants, List<Token> tokens, List<Quota> quotas, String clusterUuid,
    long position, long changeMillis) {
  public static final ArchivedAccess EMPTY = new ArchivedAccess(List.of(), List.of(), List.of());

  /** A token's hash, from which its secret cannot be derived. {@code expiresMillis} is 0 for never. */
  public record Token(String user, String hash, long expiresMillis) {}

  /** Creates rights without a version. */
  public ArchivedAccess(List<Grant> grants, List<Token> tokens, List<Quota> quotas) {
    this(grants, tokens, quotas, "", 0, 0);
  }

  /** Compares without regard to order and version. */
  public boolean hasSameContent(ArchivedAccess other) {
    return Set.copyOf(grants).equals(Set.copyOf(other.grants)) && Set.copyOf(tokens).equals(Set.copyOf(other.tokens))
        && Set.copyOf(quotas).equals(Set.copyOf(other.quotas));
  }
}
