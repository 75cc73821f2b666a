package io.tidemark.protocol.model;

/** Why a log's replicas change. Encoded by ordinal: add new reasons at the end. */
public enum MoveReason {
  /** A node has been down for longer than the repair delay. */
  REPAIR,
  DECOMMISSION,
  /** The cluster has grown, so the log can have more voters or more racks. */
  REDUNDANCY,
  REBALANCE,
  /** An operator asked for it. */
  OPERATOR,
  /** An earlier move cannot finish, so the log keeps the voters that it has. */
  CANCELLATION
}
