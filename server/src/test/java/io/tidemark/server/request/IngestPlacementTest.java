package io.tidemark.server.request;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.transport.EventLoop;
import org.junit.jupiter.api.Test;

final class IngestPlacementTest {
  private final FakeLoop logLoop = new FakeLoop();
  private final FakeLoop ingestLoop = new FakeLoop();
  private final IngestPlacement placement = new IngestPlacement(logLoop, ingestLoop);
  private long nowNanos;

  @Test
  void startsOnTheIngestLoopAlsoAfterAnIdleInterval() {
    assertThat(placement.chooseLoop(false)).isSameAs(ingestLoop);
    nowNanos += 10 * IngestPlacement.RETURN_DELAY_NANOS;
    assertThat(placement.chooseLoop(false)).isSameAs(ingestLoop);
  }

  @Test
  void staysOnTheLogLoopWhileIdle() {
    moveToLogLoop();
    nowNanos += 10 * IngestPlacement.RETURN_DELAY_NANOS;
    assertThat(placement.chooseLoop(false)).isSameAs(logLoop);
  }

  @Test
  void leavesTheLogLoopOnlyWhenItIsBusy() {
    moveToLogLoop();
    logLoop.utilization = 0.45;
    assertThat(placement.chooseLoop(false)).isSameAs(logLoop);
    logLoop.utilization = 0.55;
    assertThat(placement.chooseLoop(false)).isSameAs(ingestLoop);
  }

  @Test
  void doesNotReturnWhileThatWouldMakeTheLogLoopBusyAgain() {
    logLoop.utilization = 0.6;
    placement.chooseLoop(false);
    logLoop.utilization = 0.2;
    ingestLoop.utilization = 0.2;
    for (int step = 0; step < 10; step++) {
      nowNanos += IngestPlacement.RETURN_DELAY_NANOS / 2;
      assertThat(placement.chooseLoop(false)).isSameAs(ingestLoop);
    }

    ingestLoop.utilization = 0.01;
    nowNanos += IngestPlacement.RETURN_DELAY_NANOS - 1;
    assertThat(placement.chooseLoop(false)).isSameAs(ingestLoop);
    nowNanos++;
    assertThat(placement.chooseLoop(false)).isSameAs(logLoop);
  }

  @Test
  void keepsDecompressionOffTheLogLoop() {
    moveToLogLoop();
    assertThat(placement.chooseLoop(true)).isSameAs(ingestLoop);
    assertThat(placement.chooseLoop(false)).isSameAs(ingestLoop);
  }

  private void moveToLogLoop() {
    for (int step = 0; step < 2; step++) {
      assertThat(placement.chooseLoop(false)).isSameAs(ingestLoop);
      nowNanos += IngestPlacement.RETURN_DELAY_NANOS / 2;
    }
    assertThat(placement.chooseLoop(false)).isSameAs(logLoop);
  }

  private final class FakeLoop implements EventLoop {
    private double utilization;

    @Override
    public double getUtilization() {
      return utilization;
    }

    @Override
    public long getNanoTime() {
      return nowNanos;
    }

    @Override
    public long getTimeMillis() {
      throw new UnsupportedOperationException();
    }

    @Override
    public void execute(Runnable task) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean inEventLoop() {
      return true;
    }
  }
}
