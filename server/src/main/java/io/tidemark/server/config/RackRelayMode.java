package io.tidemark.server.config;

/** When a leader's entries are relayed within racks. */
public enum RackRelayMode {
  /** From the moment that the leader's links have stayed congested, until its replica restarts. */
  AUTO, ALWAYS, OFF,
  /**
   * Spreads the entries over all followers as relays, which carries a stream that no single link can. It is not the
   * default because it adds a hop and messages also where direct sends fit. Set it if the links between nodes are
   * slower than the append rate; see journal/decisions/107-rotating-relays.md.
   */
  ROTATE
}
