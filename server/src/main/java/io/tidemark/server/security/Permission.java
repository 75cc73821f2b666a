package io.tidemark.server.security;

import io.tidemark.protocol.ShardNames;
import io.tidemark.protocol.model.Grant;
import io.tidemark.protocol.model.Right;

/** What a request needs. {@link Permissions} derives it from a message. */
public sealed interface Permission {
  /** Any authenticated identity. */
  Permission AUTHENTICATED = new Authenticated();
  /** A node of this cluster. */
  Permission NODE = new NodeOnly();
  /** A read proxy of this cluster. */
  Permission PROXY = new ProxyOnly();

  /** The right {@code admin} on every log, which operations on nodes and tokens need. */
  Permission CLUSTER_ADMIN = of(Right.ADMIN, Grant.WILDCARD);

  /** See {@link #AUTHENTICATED}. */
  record Authenticated() implements Permission {}

  /** See {@link #NODE}. */
  record NodeOnly() implements Permission {}

  /** See {@link #PROXY}. */
  record ProxyOnly() implements Permission {}

  /** Any right on the log: its status, offsets, settings, consumers and decisions are visible with each. */
  record Describe(String logName) implements Permission {}

  /**
   * One right on a log, or on every log that a pattern matches.
   *
   * @param consumerName for {@link Right#CHECKPOINT}; otherwise empty
   */
  record LogRight(Right right, String logName, String consumerName) implements Permission {}

  /** The right {@link Right#CHECKPOINT} for a consumer of this name on at least one log, which need not exist. */
  record AnyCheckpoint(String consumerName) implements Permission {}

  /** Like {@link AnyCheckpoint}, on a log on which a grant gives {@code otherUser} that right too. */
  record SharedCheckpoint(String consumerName, String otherUser) implements Permission {}

  /** Either of two permissions. A denial names the first. */
  record Either(Permission first, Permission second) implements Permission {}

  /** Returns a right other than {@link Right#CHECKPOINT}. */
  static Permission of(Right right, String logName) {
    return new LogRight(right, logName, "");
  }

  /** Returns the right to move one consumer. */
  static Permission ofCheckpoint(String logName, String consumerName) {
    return new LogRight(Right.CHECKPOINT, logName, ShardNames.getConsumerName(consumerName));
  }
}
