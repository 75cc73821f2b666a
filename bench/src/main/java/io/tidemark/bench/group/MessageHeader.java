package io.tidemark.bench.group;

/**
 * The key of a record in the log of a {@link Rendezvous}.
 *
 * @param instanceId random; distinguishes processes that were given the same {@code index}
 * @param text the phase of a value, or the reason of an abort
 * @param sendNanos the time on the sender's clock before the append
 */
record MessageHeader(long instanceId, int index, int count, Kind kind, String text, long sendNanos) {
  /** A value is sent as any number of {@code PART} records and one {@code LAST_PART}. */
  enum Kind {
    HEARTBEAT, PART, LAST_PART, ABORT
  }
}
