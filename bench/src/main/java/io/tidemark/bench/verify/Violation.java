package io.tidemark.bench.verify;

/** A kind of wrong answer. The lowercase names are the keys of {@code violations} in the result. */
public enum Violation {
  /** A record has a wrong checksum, or was not appended to this log by this run. */
  CORRUPT_RECORD,
  /** The record read at an offset differs from the record acknowledged with it. */
  ACKNOWLEDGED_MISMATCH,
  /** An acknowledged offset is not below the end of the log as reported later. */
  ACKNOWLEDGED_LOST,
  /** Two records were acknowledged with one offset. */
  OFFSET_REUSED,
  /** A reader received an offset other than the next one. */
  OFFSET_GAP,
  /** A filtered read returned other records than those that match. */
  FILTER_MISMATCH,
  /** A record precedes one that its producer submitted earlier. */
  PRODUCER_ORDER,
  /** One record is at two offsets. */
  DUPLICATE,
  /** Two reads of one offset returned different records. */
  READER_DISAGREEMENT,
  /** The log ended below an offset that had been read. */
  HISTORY_TRUNCATED,
  /** A registered consumer was refused records at or above its checkpoint. */
  READER_EVICTED,
  /** The floor passed the checkpoint of a registered consumer. */
  FLOOR_ABOVE_CHECKPOINT,
  /** The floor passed the newest snapshot. */
  FLOOR_ABOVE_SNAPSHOT,
  /** A below-floor error named no snapshot, or one that is below the floor, unavailable or different. */
  SNAPSHOT_UNUSABLE
}
