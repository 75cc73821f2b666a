package io.tidemark.faulttests.history;

/** What the checker tests. docs/reference/guarantees.md has the limits of each. */
public enum Promise {
  /** An acknowledged record stays at its offset with its bytes. */
  DURABILITY,
  /** Offsets have no gaps other than lost ranges, and each reader receives them in order. */
  DENSE_OFFSETS,
  /** After a restore, no offset has a second record, and no reader continues inside the lost range. */
  UNIQUE_OFFSETS,
  /** All readers and nodes return the same record at an offset, and only records that were submitted. */
  AGREEMENT,
  /** Once an offset was seen or acknowledged, no later request finds a shorter log or a lower floor. */
  REAL_TIME_ORDER,
  /** The log holds a prefix of each session's records, in order. */
  SESSION_ORDER,
  /** No record, and no number of a named session, is stored twice. */
  AT_MOST_ONCE,
  /** Reopening a named session returns its last stored number, and its earlier holders store nothing more. */
  SESSION_FENCING,
  /** A record that was reported as definitely absent is never read. */
  ABSENT_IS_ABSENT,
  /** An atomic append is stored whole or not at all, and exactly if its condition holds. */
  CONDITIONS_HOLD,
  /** A filtered read returns exactly the matching records of its range. */
  FILTERS_ARE_EXACT,
  /** The shards of a consumer together receive every record, and each holder receives its own in order. */
  SHARDS_ARE_COMPLETE,
  /** Nothing at or above the checkpoint of a registered consumer is cut. */
  CHECKPOINT_HOLDS_FLOOR,
  /** An acknowledged checkpoint is kept, and a replaced instance cannot move it. */
  CHECKPOINT_INTEGRITY,
  /** The floor never passes the newest snapshot of the required kind. */
  CUT_NEEDS_SNAPSHOT,
  /** A read below the floor fails, and names a published snapshot at or above the floor. */
  BELOW_FLOOR_NAMES_SNAPSHOT,
  /** A snapshot keeps its bytes until a newer one replaces it. */
  SNAPSHOT_DURABILITY,
  /** Every cut, eviction and unregistration has a decision record, and only permitted evictions happen. */
  DECISIONS_RECORDED,
  /** Without a majority nothing is acknowledged or cut. */
  MAJORITY_REQUIRED,
  /** No node exits or reports an internal error, and the cluster serves again once the faults end. */
  RECOVERY,
  /** The history is complete, and exercises the other promises. */
  SUFFICIENT_EVIDENCE
}
