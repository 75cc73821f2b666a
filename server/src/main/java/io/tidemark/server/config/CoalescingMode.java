package io.tidemark.server.config;

/** When an event loop trades latency for larger batches. */
public enum CoalescingMode {
  /** While many of its logs append. */
  AUTO, ALWAYS, OFF
}
