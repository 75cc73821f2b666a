package io.tidemark.protocol.model;

/**
 * Who sends a request.
 *
 * @param name the name of a user or proxy, or the id of a node
 * @param tokenId the token that proved the identity, or empty; the identity ends with that token
 */
public record Identity(Kind kind, String name, String tokenId) {
  /** Begins the actor of every command that a node issues itself. No user name contains a colon. */
  public static final String NODE_ACTOR_PREFIX = "node:";
  /** The identity of every client of a node without TLS. */
  public static final Identity UNRESTRICTED = new Identity(Kind.UNRESTRICTED, "", "");

  /** Encoded by ordinal: add new kinds at the end. */
  public enum Kind {
    /** A person or service, who has the rights that were granted to the name. */
    USER,
    /** A node of this cluster, which may do everything. */
    NODE,
    /** An unauthenticated client of a node that checks no rights. */
    UNRESTRICTED,
    /** A read proxy of this cluster, which may read every log except the metadata log, and change none. */
    PROXY
  }

  /** Returns the identity of a user who presented a certificate. */
  public static Identity ofUser(String name) {
    return new Identity(Kind.USER, name, "");
  }

  /** Returns the identity of a read proxy. */
  public static Identity ofProxy(String name) {
    return new Identity(Kind.PROXY, name, "");
  }

  /** Returns the identity of a node. */
  public static Identity ofNode(int nodeId) {
    return new Identity(Kind.NODE, Integer.toString(nodeId), "");
  }

  /** Returns how decision records and messages name this identity. */
  public String getActor() {
    return switch (kind) {
      case USER -> tokenId.isEmpty() ? name : name + " (token " + tokenId + ")";
      case NODE -> NODE_ACTOR_PREFIX + name;
      case PROXY -> "proxy:" + name;
      case UNRESTRICTED -> "unauthenticated";
    };
  }
}
