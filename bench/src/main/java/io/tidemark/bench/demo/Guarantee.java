package io.tidemark.bench.demo;

import io.tidemark.bench.verify.Violation;
import java.util.List;

/** A guarantee of the log, and the violations that contradict it. */
enum Guarantee {
  DURABILITY("An acknowledged record keeps its offset and its bytes.", Violation.ACKNOWLEDGED_MISMATCH,
      Violation.ACKNOWLEDGED_LOST, Violation.OFFSET_REUSED, Violation.CORRUPT_RECORD),
  CONSISTENCY("Offsets are dense, and all readers and nodes return the same committed records.", Violation.OFFSET_GAP,
      Violation.READER_DISAGREEMENT, Violation.HISTORY_TRUNCATED),
  SESSION_ORDER("A session's records are stored in order and at most once.", Violation.PRODUCER_ORDER,
      Violation.DUPLICATE),
  RETENTION("Nothing at or above a checkpoint is cut, and a read below the floor names a snapshot.",
      Violation.READER_EVICTED, Violation.FLOOR_ABOVE_CHECKPOINT, Violation.FLOOR_ABOVE_SNAPSHOT,
      Violation.SNAPSHOT_UNUSABLE),
  MAJORITY("Without a majority, nothing is acknowledged or cut.");

  final String statement;
  final List<Violation> violations;

  Guarantee(String statement, Violation... violations) {
    this.statement = statement;
    this.violations = List.of(violations);
  }
}
