package io.tidemark.protocol.message;

/**
 * While a quota delays a batch or a subscription, the node says so twice a second. The notice is a {@link Failure}
 * under the negated request id, so it does not end the request, and a client that does not know it ignores it.
 */
public final class ThrottleNotices {
  private ThrottleNotices() {}

  /** Returns the id of a request's notices, or the request id of a notice. */
  public static long convertId(long id) {
    return -id;
  }
}
