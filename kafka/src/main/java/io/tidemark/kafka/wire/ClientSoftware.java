package io.tidemark.kafka.wire;

/** The software that a client names in ApiVersions. */
public enum ClientSoftware {
  /** kafkajs, and any other client that sends no name. */
  UNNAMED,
  /** kafka-clients. */
  JAVA,
  /** librdkafka from 2.14 on, which is the oldest version that was seen to leave a stopped read proxy. */
  RECENT_LIBRDKAFKA,
  /** An older librdkafka, or one of an unknown version. */
  LIBRDKAFKA,
  /** Any other name. It may be librdkafka, whose bindings and applications replace its name. */
  OTHER;

  /** Returns whether workarounds for librdkafka apply. */
  public boolean mayBeLibrdkafka() {
    return isLibrdkafka() || this == OTHER;
  }

  /** Returns whether a retry is known to repeat its first attempt, so that its sequence identifies its records. */
  public boolean retriesSameBatch() {
    return this == JAVA || isLibrdkafka();
  }

  /** Returns whether the client has named librdkafka or one of its bindings. */
  public boolean isLibrdkafka() {
    return this == RECENT_LIBRDKAFKA || this == LIBRDKAFKA;
  }

  /**
   * Returns whether the client is known to return to the leader when its preferred read replica disconnects. kafkajs
   * and librdkafka 2.0 read nothing for up to five minutes instead.
   */
  public boolean leavesStoppedReplica() {
    return this == JAVA || this == RECENT_LIBRDKAFKA;
  }
}
