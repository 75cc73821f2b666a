package io.tidemark.core.leadership;

/** Why a leader gives up its leadership. */
public enum LeadershipReason {
  /** A client sent a transfer request. */
  OPERATOR("an operator asked for it"),
  /** The controller sent one. */
  BALANCING("the controller balances the leaders"),
  /** The process is stopping. */
  SHUTDOWN("this node is shutting down"),
  /** The catalog lists the node as drained or decommissioning. */
  DRAINED("this node is drained"),
  /** A membership without this voter is committed. */
  REMOVED("this node is no longer a voter"),
  /** The other voters keep committing entries that the leader's disk has not flushed. */
  DISK_STALLED("this node's flush has stalled"),
  /** Nothing is flushed, applied or deleted although entries wait. */
  NO_PROGRESS("its appends make no progress; a disk may be hung"),
  /** Commits are slow, and probes show that another voter reaches a majority much sooner. */
  SLOW_LINKS("this node's links are much slower than its successor's"),
  /** Commits are slow, and probes show that the leader waits for processors while another voter does not. */
  STARVED("this node waits for processors much longer than its successor"),
  /** Clients reach only followers, and the log takes no records. */
  UNREACHABLE("clients reach the successor but not this node"),
  /** A majority of the voters reads the store of the log's archive, and the leader does not. */
  STORE_UNREACHABLE("the successor reaches the archive's store, but this node does not");

  private final String description;

  LeadershipReason(String description) {
    this.description = description;
  }

  /** Returns whether probes after slow commits give this reason. */
  public boolean isSlowLeader() {
    return this == SLOW_LINKS || this == STARVED;
  }

  /** Returns the text for the operator's log. */
  public String getDescription() {
    return description;
  }
}
