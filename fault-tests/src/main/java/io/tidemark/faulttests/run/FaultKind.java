package io.tidemark.faulttests.run;

/** The faults of a local run. */
enum FaultKind {
  KILL_LEADER, KILL_RACK, KILL_THREE, KILL_ALL, PAUSE_LEADER, PAUSE_THREE,
  /** Cuts off the leader and one follower. */
  PARTITION_MINORITY,
  /** Drops only what the leader sends, or only what it receives. */
  PARTITION_ONE_WAY,
  /** Separates all racks, so that no majority is connected. */
  PARTITION_RACKS, STALL_LEADER, STALL_THREE, EMPTY_DISK, RESTORE_OLD_DISK, CORRUPT_FILES, POWER_LOSS_ONE,
  POWER_LOSS_ALL;

  boolean isPowerLoss() {
    return this == POWER_LOSS_ONE || this == POWER_LOSS_ALL;
  }
}
