package io.tidemark.server.config;

/** When a node trades latency for larger batches. */
public enum CoalescingMode {
  /** While many logs of the node append. */
  AUTO, ALWAYS, OFF
}
