package io.tidemark.protocol.model;

import io.tidemark.protocol.ErrorCode;

/** The committed refusal of the records of one {@link BatchCondition}. {@code reason} defines {@code offset}. */
public record ConditionRefusal(int conditionIndex, Reason reason, long offset) {
  /** Encoded by ordinal: add new reasons at the end. */
  public enum Reason {
    /** The log ended at {@code offset}. */
    END_DIFFERS,
    /** The record at {@code offset} has one of the keys. */
    KEY_CHANGED,
    /** The leader knew the keys only from {@code offset}. */
    TOO_OLD,
    /** The log ended at {@code offset}, below the condition's {@code keyOffset}. */
    BEYOND_END,
    /** The log has {@code key-conditions=false}. */
    KEYS_NOT_TRACKED,
    /** The condition's {@code offset} may refer to records that a restore has discarded. */
    HISTORY_DIVERGED
  }

  /** Describes the refusal of {@code condition}. */
  public String describe(BatchCondition condition) {
    return switch (reason) {
      case END_DIFFERS -> "the log ends at offset " + offset + ", not at " + condition.endOffset()
          + "; read up to its end, and decide again";
      case KEY_CHANGED -> "the record at offset " + offset + " has the same key, and the condition allows none from"
          + " offset " + condition.keyOffset() + "; read beyond that record, and decide again";
      case TOO_OLD -> "the leader knows the keys from offset " + offset + ", not from " + condition.keyOffset()
          + "; read up to the end of the log, and decide again";
      case BEYOND_END -> "the condition's offset " + condition.keyOffset() + " is beyond the end of the log at "
          + offset + "; give the position of a reader of this log";
      case KEYS_NOT_TRACKED -> "a key condition needs the log setting key-conditions=true; set it with 'log update'";
      case HISTORY_DIVERGED -> "the log was restored from an older copy, so the condition's offset " + offset
          + " may follow discarded records; read again, and give the position token of that read";
    };
  }

  public ErrorCode getErrorCode() {
    return switch (reason) {
      case END_DIFFERS, KEY_CHANGED -> ErrorCode.CONDITION_FAILED;
      case TOO_OLD -> ErrorCode.CONDITION_TOO_OLD;
      case BEYOND_END -> ErrorCode.OFFSET_OUT_OF_RANGE;
      case KEYS_NOT_TRACKED -> ErrorCode.INVALID_ARGUMENT;
      case HISTORY_DIVERGED -> ErrorCode.HISTORY_DIVERGED;
    };
  }
}
