package io.tidemark.protocol.model;

import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A read proxy, as of its latest announcement.
 *
 * @param readerCount the number of open subscriptions
 * @param lagRecords the most committed records of any followed log that the proxy lacks
 * @param stalenessMillis the longest time for which the proxy could not confirm that a followed log is current
 * @param logs the followed logs; only those shared with the recipient, if that is another proxy, and otherwise none
 * @param formatVersion the newest format of the proxy's release, or 0 before format 4
 */
public record ProxyInfo(Address address, String rack, int readerCount, long lagRecords, long stalenessMillis,
    List<LogLag> logs, Optional<Address> httpAddress, Optional<Address> kafkaAddress, int formatVersion) {
  /** A followed log, and how many of its committed records the proxy lacks. */
  public record LogLag(long logId, long lagRecords) {}

  /** Returns the ids of {@link #logs}. */
  public List<Long> listLogIds() {
    return logs.stream().map(LogLag::logId).toList();
  }

  /** Returns this proxy with only those of its logs that are in {@code retainedLogIds}. */
  public ProxyInfo retainLogs(Set<Long> retainedLogIds) {
    return new ProxyInfo(address, rack, readerCount, lagRecords, stalenessMillis,
        logs.stream().filter(log -> retainedLogIds.contains(log.logId())).toList(), httpAddress, kafkaAddress,
        formatVersion);
  }
}
