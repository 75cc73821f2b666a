package io.tidemark.protocol.model;

/**
 * What one user may use on each node and each read proxy. Its encoding is a disk format.
 *
 * @param appendBytesPerSecond counts record batches as the client sends them, so after compression
 * @param readBytesPerSecond counts record batches as the client receives them
 * @param connections counts the connections to all listeners together
 */
public record Quota(String user, long appendBytesPerSecond, long readBytesPerSecond, long connections) {
  /** The value of a limit that does not apply. */
  public static final long UNLIMITED = 0;

  /** Returns the quota of a user without any limit. */
  public static Quota createUnlimited(String user) {
    return new Quota(user, UNLIMITED, UNLIMITED, UNLIMITED);
  }
}
