package io.tidemark.core.log;

import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.model.LogSettings;
import io.tidemark.protocol.model.Membership;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The fixed facts of a log, and its settings and budget at creation.
 *
 * @param membership a committed membership, the newest that the catalog knew when the replica was started; the replica
 *        votes for no candidate that lacks it
 * @param firstOffset the offset of the log's first record; 0 before format 3
 * @param partitionCount that of the partitioned log to which this one belongs, or 0. Partitions have consecutive ids
 */
public record LogDescriptor(long logId, String name, Membership membership, LogSettings initialSettings,
    long initialBudgetBytes, long firstOffset, int partitionCount) {
  /** The id of the log that records the other logs. */
  public static final long METADATA_LOG_ID = 0;
  /**
   * A log's id is a random multiple of this, plus the number of its record in the metadata log. That number alone
   * repeats after a restore. Every count up to 16 divides this, so consecutive logs take turns among event loops and
   * voters.
   */
  private static final long ID_STRIDE = 720_720L << 12;
  /** Ids stay exact in the floating-point numbers of JSON. */
  private static final long MAX_ID = 1L << 53;

  /** Describes a log that is no partition. */
  public LogDescriptor(long logId, String name, Membership membership, LogSettings initialSettings,
      long initialBudgetBytes, long firstOffset) {
    this(logId, name, membership, initialSettings, initialBudgetBytes, firstOffset, 0);
  }

  /** Describes a new log that starts at offset 0. */
  public LogDescriptor(long logId, String name, List<Integer> voters, LogSettings initialSettings,
      long initialBudgetBytes) {
    this(logId, name, Membership.createInitial(voters), initialSettings, initialBudgetBytes, 0);
  }

  /** Returns a random number to which {@link #getCreationVersion} is added to make an id. */
  public static long drawIdBase(RandomGenerator random) {
    return random.nextLong(1, MAX_ID / ID_STRIDE) * ID_STRIDE;
  }

  /** Returns the offset that follows the record that created the log, in the metadata log of that time. */
  public static long getCreationVersion(long logId) {
    return logId % ID_STRIDE;
  }

  /** Returns whether the log starts from a restore point in its archive, and not empty. */
  public boolean isRestored() {
    return !initialSettings.archiveOrigin().isEmpty();
  }

  /** Returns whether this is a partition other than partition 0. */
  public boolean isLaterPartition() {
    return partitionCount > 1 && Partitions.findIndex(name).orElse(0) > 0;
  }

  public LogDescriptor withLogId(long newLogId) {
    return new LogDescriptor(newLogId, name, membership, initialSettings, initialBudgetBytes, firstOffset,
        partitionCount);
  }

  public LogDescriptor withMembership(Membership newMembership) {
    return new LogDescriptor(logId, name, newMembership, initialSettings, initialBudgetBytes, firstOffset,
        partitionCount);
  }

  /** Returns the voters of {@link #membership}. A running replica may know later ones. */
  public List<Integer> voters() {
    return membership.voters();
  }
}
