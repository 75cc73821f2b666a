package io.tidemark.protocol.model;

/**
 * The statement that a log has left an instance of its archive, for as long as the store lacks it.
 *
 * @param epoch with {@code logName} and {@code logId}, identifies the instance
 * @param generationId the log's, when its {@code archive-uri} changed
 * @param hostId that of a replica of the log, once the metadata log keeps the mark; until then 0
 */
public record ArchiveEndMark(String uri, long storeId, String logName, long logId, long epoch, long generationId,
    long hostId) {
  public ArchiveEndMark withHostId(long newHostId) {
    return new ArchiveEndMark(uri, storeId, logName, logId, epoch, generationId, newHostId);
  }
}
