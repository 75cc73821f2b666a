package io.tidemark.transport;

import io.tidemark.protocol.model.Identity;
import io.tidemark.transport.tls.TlsContext;
import java.util.Optional;

/**
 * How the connections of a {@link Network} prove their identity.
 *
 * @param token an access token, or empty
 * @param onBehalfOf for a node: the identity whose rights the receiver checks
 */
public record Credentials(Optional<TlsContext> tls, String token, Optional<Identity> onBehalfOf) {
  /** Plaintext, without an identity. */
  public static final Credentials NONE = new Credentials(Optional.empty(), "", Optional.empty());

  /** Returns these credentials, with each absent part taken from {@code defaults}. */
  public Credentials withDefaults(Credentials defaults) {
    return new Credentials(tls.or(defaults::tls), token.isEmpty() ? defaults.token() : token,
        onBehalfOf.or(defaults::onBehalfOf));
  }

  /** Omits the token. */
  @Override
  public String toString() {
    return "Credentials[tls=" + tls.isPresent() + ", token=" + !token.isEmpty() + ", onBehalfOf=" + onBehalfOf + "]";
  }
}
