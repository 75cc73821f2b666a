package io.tidemark.protocol.model;

/**
 * The statement that a log has left an instance of its archive, for as long as the store lacks it.
 *
 * @param epoch with {@code logName} and {@code logId}, identifies the instance
 * @param generationId the log's, when its {@code archive-uri} changed
 * @param hostId that of a replica of the log, once the metadata log keeps the mark; until then 0
 * @param lastIndex the last entry that the instance has archived, or 0. A store that lacks it is an older copy
 */
public record ArchiveEndMark(String uri, long storeId, String logName, long logId, long epoch, long generationId,
    long hostId, long lastIndex) {
  public ArchiveEndMark withHostId(long newHostId) {
    return new ArchiveEndMark(uri, storeId, logName, logId, epoch, generationId, newHostId, lastIndex);
  }
}
