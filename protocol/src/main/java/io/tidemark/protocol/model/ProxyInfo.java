package io.tidemark.protocol.model;

import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A read proxy, as of its latest announcement.
 *
 * @param readerCount the number of readers; one of a partitioned log counts once
 * @param lagRecords the most committed records of any followed log that the proxy lacks
 * @param stalenessMillis the longest time for which the proxy could not confirm that a followed log is current
 * @param logs the followed logs; only those shared with the recipient, if that is another proxy, and otherwise none
 * @param formatVersion the newest format of the proxy's release, or 0 before format 4
 * @param usage empty, except in an announcement and for an operator
 * @param silentMillis the time since the announcement if the next is overdue, and otherwise 0
 */
public record ProxyInfo(Address address, String rack, int readerCount, long lagRecords, long stalenessMillis,
    List<LogLag> logs, Optional<Address> httpAddress, Optional<Address> kafkaAddress, int formatVersion, Usage usage,
    long silentMillis) {
  /** The most elements of {@link Usage#readers}. */
  public static final int MAX_LISTED_READER_COUNT = 64;

  /** A followed log, and how many of its committed records the proxy lacks. */
  public record LogLag(long logId, long lagRecords) {}

  /**
   * The readers of one log under one name.
   *
   * @param consumerName empty for the readers that are no consumer
   * @param lagRecords the committed records that the slowest has yet to be sent, in all partitions
   */
  public record ReaderLag(String logName, String consumerName, int readerCount, long lagRecords) {}

  /**
   * What a proxy holds and serves.
   *
   * @param isBehind whether it is more than a second behind any log
   * @param readers those with the highest lags
   */
  public record Usage(boolean isBehind, long memoryBytes, long diskBytes, List<ReaderLag> readers) {
    public static final Usage NONE = new Usage(false, 0, 0, List.of());
  }

  /** How an operator should judge the proxy. */
  public enum State {
    CURRENT, BEHIND, SILENT
  }

  /** Creates a running proxy without its usage. */
  public ProxyInfo(Address address, String rack, int readerCount, long lagRecords, long stalenessMillis,
      List<LogLag> logs, Optional<Address> httpAddress, Optional<Address> kafkaAddress, int formatVersion) {
    this(address, rack, readerCount, lagRecords, stalenessMillis, logs, httpAddress, kafkaAddress, formatVersion,
        Usage.NONE, 0);
  }

  /** Returns the state, for a proxy that was listed for an operator. */
  public State getState() {
    if (silentMillis > 0) {
      return State.SILENT;
    }
    return usage.isBehind() ? State.BEHIND : State.CURRENT;
  }

  /** Returns the ids of {@link #logs}. */
  public List<Long> listLogIds() {
    return logs.stream().map(LogLag::logId).toList();
  }

  /** Returns this proxy without its usage, and with only those of its logs that are in {@code retainedLogIds}. */
  public ProxyInfo retainLogs(Set<Long> retainedLogIds) {
    return new ProxyInfo(address, rack, readerCount, lagRecords, stalenessMillis,
        logs.stream().filter(log -> retainedLogIds.contains(log.logId())).toList(), httpAddress, kafkaAddress,
        formatVersion);
  }

  /** Returns this proxy as an operator is shown it. */
  public ProxyInfo toListed(long newSilentMillis, boolean includesReaders) {
    List<ReaderLag> readers = includesReaders ? usage.readers() : List.of();
    return new ProxyInfo(address, rack, readerCount, lagRecords, stalenessMillis, List.of(), httpAddress, kafkaAddress,
        formatVersion, new Usage(usage.isBehind(), usage.memoryBytes(), usage.diskBytes(), readers), newSilentMillis);
  }
}
