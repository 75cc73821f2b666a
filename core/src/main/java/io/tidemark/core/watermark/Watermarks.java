package io.tidemark.core.watermark;

import static io.tidemark.core.Invariants.checkInvariant;

import io.tidemark.core.log.LogTail;
import io.tidemark.protocol.model.LogPosition;

/**
 * The watermarks of one replica. Invariant: floor &lt;= local floor &lt;= visible &lt;= commit, and none of those moves
 * back. The durable point is independent of them, and moves back only when entries are truncated.
 */
public final class Watermarks {
  private DurablePoint durable;
  private CommitPoint commit;
  private VisiblePoint visible;
  private Floor floor = new Floor(0);
  private LocalFloor localFloor = new LocalFloor(0);

  /** Starts from a state checkpoint at {@code checkpointTail} and a disk that holds {@code durable}. */
  public Watermarks(LogTail checkpointTail, DurablePoint durable) {
    this.durable = durable;
    commit = new CommitPoint(checkpointTail.position());
    visible = new VisiblePoint(checkpointTail);
  }

  public DurablePoint getDurable() {
    return durable;
  }

  public CommitPoint getCommit() {
    return commit;
  }

  public VisiblePoint getVisible() {
    return visible;
  }

  public Floor getFloor() {
    return floor;
  }

  public LocalFloor getLocalFloor() {
    return localFloor;
  }

  public void advanceDurable(DurablePoint point) {
    checkInvariant(point.getIndex() >= durable.getIndex(), "%s is below %s", point, durable);
    durable = point;
  }

  /** Lowers the durable point to the last entry that a truncation keeps. */
  public void limitDurable(LogPosition lastKept) {
    checkInvariant(lastKept.index() >= visible.getIndex(), "truncation to %s is below %s", lastKept, visible);
    durable = new DurablePoint(durable.position().min(lastKept));
  }

  /** Raises the commit point. An older point is ignored, since a new leader may know less than its followers. */
  public void advanceCommit(CommitPoint point) {
    if (point.getIndex() > commit.getIndex()) {
      commit = point;
    }
  }

  public void advanceVisible(VisiblePoint point) {
    checkInvariant(point.getIndex() >= visible.getIndex(), "%s is below %s", point, visible);
    checkInvariant(point.getIndex() <= commit.getIndex(), "%s is above %s", point, commit);
    visible = point;
  }

  public void advanceFloors(Floor newFloor, LocalFloor newLocalFloor) {
    checkInvariant(newFloor.offset() >= floor.offset(), "%s is below %s", newFloor, floor);
    checkInvariant(newLocalFloor.offset() >= Math.max(localFloor.offset(), newFloor.offset()),
        "%s is below its previous value or %s", newLocalFloor, newFloor);
    checkInvariant(newLocalFloor.offset() <= visible.getOffset(), "%s is above %s", newLocalFloor, visible);
    localFloor = newLocalFloor;
    floor = newFloor;
  }
}
