package io.tidemark.server.runtime;

import io.tidemark.transport.Connection;

/**
 * Implemented by a subscription's {@link Connection} if a quota applies. Any credit lets a whole batch pass, and is
 * withdrawn only in a later task, so the source asks before each message. Thread-safe.
 */
public interface ReadMeter {
  /**
   * Returns whether records may be sent now, and then charges {@code sizeBytes} toward their messages. After a refusal
   * the source's credit is withdrawn until the user's debt is paid.
   */
  static boolean admitRecords(Connection connection, long sizeBytes) {
    return !(connection instanceof ReadMeter meter) || meter.tryPrepay(sizeBytes);
  }

  boolean tryPrepay(long sizeBytes);
}
