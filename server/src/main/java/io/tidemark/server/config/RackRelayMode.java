package io.tidemark.server.config;

/** When a leader's entries are relayed within racks. */
public enum RackRelayMode {
  /** From the moment that the leader's links have stayed congested, until its replica restarts. */
  AUTO, ALWAYS, OFF
}
