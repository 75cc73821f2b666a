package io.tidemark.server.catalog;

/**
 * A client of a Kafka group, as far as the next coordinator must know it. Its encoding is a disk format.
 *
 * @param groupId the name of the group's consumer
 * @param clientHash identifies the user, host and client id, by which a client without its member id is recognized
 * @param instanceHash the hash of a static member's instance id, or empty
 */
public record KafkaMember(String groupId, String memberId, String userName, long clientHash, String instanceHash,
    int sessionTimeoutMillis, int rebalanceTimeoutMillis, State state) {
  /** Encoded by ordinal. */
  public enum State {
    /** It may process records, and sends heartbeats with its member id. */
    ACTIVE,
    /** It may process records, but was told that its member id is unknown, and so sends no heartbeats. */
    NOTIFIED,
    /** It processes no records, and has no member id yet. */
    JOINING
  }

  public KafkaMember withState(State newState) {
    return newState == state ? this : new KafkaMember(groupId, memberId, userName, clientHash, instanceHash,
        sessionTimeoutMillis, rebalanceTimeoutMillis, newState);
  }
}
