package io.tidemark.core.log;

import io.tidemark.protocol.model.LogSettings;
import io.tidemark.protocol.model.Membership;
import java.util.List;

/**
 * The fixed facts of a log, and its settings and budget at creation.
 *
 * @param membership a committed membership, the newest that the catalog knew when the replica was started; the replica
 *        votes for no candidate that lacks it
 */
public record LogDescriptor(long logId, String name, Membership membership, LogSettings initialSettings,
    long initialBudgetBytes) {
  /** The id of the log that records the other logs. */
  public static final long METADATA_LOG_ID = 0;

  /** Describes a new log. */
  public LogDescriptor(long logId, String name, List<Integer> voters, LogSettings initialSettings,
      long initialBudgetBytes) {
    this(logId, name, Membership.createInitial(voters), initialSettings, initialBudgetBytes);
  }

  /** Returns the voters of {@link #membership}. A running replica may know later ones. */
  public List<Integer> voters() {
    return membership.voters();
  }
}
