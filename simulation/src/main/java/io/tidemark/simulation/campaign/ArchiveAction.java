package io.tidemark.simulation.campaign;

/** The steps of an {@link ArchiveRun}, and the rare situations that they reach. */
public enum ArchiveAction {
  APPEND,
  TRIM,
  SNAPSHOT,
  POWER_LOSS,
  DISK_BACKUP,
  DISK_RESTORE,
  CLUSTER_COPY,
  SITE_LOSS,
  RESTORE_TO_END,
  RESTORE_TO_OFFSET,
  POWER_LOSS_DURING_RESTORE,
  RETIREMENT,
  APPEND_AFTER_SECOND_LOST_RANGE,
  FORK,
  RECORDS_MISSING,
  FLOOR_HELD_BELOW_MISSING_RECORDS
}
