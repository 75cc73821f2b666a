package io.tidemark.protocol.model;

/**
 * The manifest of a snapshot, which stands for the offsets below {@code offset}.
 *
 * @param sha256 lowercase hexadecimal; empty if unknown or if there is no content
 * @param uri where an external snapshot is; otherwise empty
 */
public record SnapshotInfo(long snapshotId, Form form, String kind, long offset, long sizeBytes, String sha256,
    String uri, long timeMillis, String actor) {
  /** The kind of a snapshot whose publisher names none. */
  public static final String DEFAULT_KIND = "default";

  /** Where a snapshot's bytes are. */
  public enum Form {
    /** On the log's replicas. */
    STORED,
    /** At a URI, on the publisher's word. */
    EXTERNAL,
    /** Nowhere: the log's readers have no state. */
    POSITION
  }
}
