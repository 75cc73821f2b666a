package io.tidemark.simulation.fault;

/** What the {@link FaultGenerator} can inject. Each run uses a random subset. */
public enum FaultKind {
  ORDERLY_STOP,
  KILL,
  POWER_LOSS,
  CRASH_AT_DISK_OPERATION,
  PAUSE,
  DISK_STALL,
  MAINTENANCE_STALL,
  READ_STALL,
  FAILED_FLUSH,
  DISK_FULL,
  ERASED_DISK,
  ROLLED_BACK_DISK,
  MARKER_FAULT,
  BIT_FLIP,
  READ_ERROR,
  DAMAGED_FILE,
  PARTITION,
  ONE_WAY_PARTITION,
  CUT_LINK,
  CONNECTION_RESET,
  LIMITED_BANDWIDTH,
  CLOCK_JUMP
}
