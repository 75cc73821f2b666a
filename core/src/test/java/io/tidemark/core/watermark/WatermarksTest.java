package io.tidemark.core.watermark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.tidemark.core.log.LogTail;
import io.tidemark.protocol.model.LogPosition;
import org.junit.jupiter.api.Test;

class WatermarksTest {
  private final Watermarks watermarks = new Watermarks(LogTail.START, new DurablePoint(LogPosition.START));

  @Test
  void refusesVisiblePointAboveCommitPoint() {
    watermarks.advanceDurable(new DurablePoint(createPosition(9)));
    watermarks.advanceCommit(new CommitPoint(createPosition(4)));

    assertThatIllegalStateException().isThrownBy(() -> watermarks.advanceVisible(createVisiblePoint(5)));
  }

  @Test
  void allowsCommitAndVisiblePointsAboveOwnDurablePoint() {
    watermarks.advanceCommit(new CommitPoint(createPosition(4)));
    watermarks.advanceVisible(createVisiblePoint(4));

    assertThat(watermarks.getVisible().getOffset()).isEqualTo(40);
    assertThat(watermarks.getDurable().getIndex()).isZero();
  }

  @Test
  void ignoresOlderCommitPoint() {
    watermarks.advanceCommit(new CommitPoint(createPosition(4)));
    watermarks.advanceCommit(new CommitPoint(createPosition(2)));

    assertThat(watermarks.getCommit().getIndex()).isEqualTo(4);
  }

  @Test
  void keepsFloorAndTruncationOnTheirSidesOfVisiblePoint() {
    watermarks.advanceCommit(new CommitPoint(createPosition(4)));
    watermarks.advanceVisible(createVisiblePoint(3));
    watermarks.advanceFloors(new Floor(30), new LocalFloor(30));

    assertThatIllegalStateException().isThrownBy(() -> watermarks.advanceFloors(new Floor(31), new LocalFloor(31)));
    assertThatIllegalStateException().isThrownBy(() -> watermarks.advanceFloors(new Floor(29), new LocalFloor(29)));
    assertThatIllegalStateException().isThrownBy(() -> watermarks.limitDurable(createPosition(2)));
  }

  private static LogPosition createPosition(long index) {
    return new LogPosition(index, 1, index * 10);
  }

  private static VisiblePoint createVisiblePoint(long index) {
    return new VisiblePoint(new LogTail(createPosition(index), 0, 0));
  }
}
