package io.tidemark.protocol.message;

import io.tidemark.protocol.codec.WireTag;
import io.tidemark.protocol.model.Identity;
import java.util.Optional;

/**
 * The first exchange on a connection, which selects the protocol version and the identity. It is framed with version 1
 * in every release. A connection that begins with any other message has version 1 and its certificate's identity.
 */
public sealed interface Handshake extends Message {
  /** The oldest protocol version that this release speaks. */
  int MIN_VERSION = 1;
  /** The newest protocol version that this release speaks. */
  int MAX_VERSION = 1;

  /**
   * Answered with {@link Accepted}, or with a {@link Failure} after which the connection closes.
   *
   * @param token an access token, or empty to be identified by the certificate
   * @param onBehalfOf from a node: the identity whose requests the connection carries
   */
  @WireTag(210)
  record Offer(int minVersion, int maxVersion, String token, Optional<Identity> onBehalfOf) implements Handshake {
    /** Omits the token. */
    @Override
    public String toString() {
      return "Offer[versions " + minVersion + " to " + maxVersion + "]";
    }
  }

  /**
   * Says who has answered, so that the other side sends nothing to a stranger at a reused address. A node of release
   * 0.1.0 states only the version.
   *
   * @param version the highest that both sides speak
   * @param clusterUuid empty if the node has none yet, or {@link #UNFOUNDED}
   */
  @WireTag(211)
  record Accepted(int version, String clusterId, String clusterUuid, int nodeId) implements Handshake {
    /** The UUID of a formatted node that does not know yet whether it founds a cluster. */
    public static final String UNFOUNDED = "unfounded";
  }
}
