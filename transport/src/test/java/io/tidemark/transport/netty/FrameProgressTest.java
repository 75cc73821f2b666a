package io.tidemark.transport.netty;

import static io.tidemark.transport.netty.FrameProgress.MIN_FRAME_BYTES;
import static io.tidemark.transport.netty.FrameProgress.REPORT_INTERVAL_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FrameProgressTest {
  private final FrameProgress progress = new FrameProgress();

  @Test
  void reportsLargeFrameOncePerInterval() {
    assertThat(LongStream.range(0, 6).filter(step -> progress.isReportDue(MIN_FRAME_BYTES, getNanos(step))))
        .containsExactly(2L, 4L);
  }

  @Test
  void reportsNeitherSmallFramesNorLargeOnesThatArriveQuickly() {
    for (long step = 0; step < 6; step++) {
      assertThat(progress.isReportDue(MIN_FRAME_BYTES - 1, getNanos(step))).isFalse();
    }
    for (long step = 6; step < 12; step++) {
      assertThat(progress.isReportDue(MIN_FRAME_BYTES, getNanos(step))).isFalse();
      progress.onFrameCompleted();
    }
  }

  private static long getNanos(long step) {
    return step * REPORT_INTERVAL_NANOS / 2;
  }
}
