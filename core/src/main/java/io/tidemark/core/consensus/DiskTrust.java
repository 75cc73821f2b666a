package io.tidemark.core.consensus;

import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.model.LogPosition;

/**
 * An operator's word in place of a proof. A trusted replica counts toward quorums, but votes as if it held the most
 * complete log that it has heard of, so that a disk with less never outvotes a reachable one with more.
 */
final class DiskTrust {
  private final LogRequest.Control decision;
  private LogPosition requiredPosition;
  private boolean recorded;

  DiskTrust(LogRequest.Control decision, LogPosition requiredPosition) {
    this.decision = decision;
    this.requiredPosition = requiredPosition;
  }

  LogRequest.Control getDecision() {
    return decision;
  }

  boolean isSatisfiedBy(LogPosition last) {
    return !requiredPosition.isNewerThan(last);
  }

  void setRequiredPosition(LogPosition position) {
    requiredPosition = position;
  }

  void raiseRequiredPosition(LogPosition position) {
    requiredPosition = requiredPosition.chooseNewer(position);
  }

  boolean isRecorded() {
    return recorded;
  }

  void markRecorded() {
    recorded = true;
  }
}
