package io.tidemark.core.consensus;

import io.tidemark.core.log.Entry;
import io.tidemark.core.watermark.Floor;

/** The replicated state, to which committed entries are applied in order. */
public interface StateMachine {
  void applyEntry(Entry entry);

  /** Returns the state in a form that is identical on every replica. */
  byte[] encodeState();

  /** Replaces the state. No bytes stand for the initial state. */
  void restoreState(byte[] encoded);

  Floor getFloor();

  /** Returns whether entries of this total size leave less than the reserve of the log's budget. */
  boolean exceedsBudget(long entryBytes);
}
