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
  void leavesTheLogLoopOnlyWhenItIsBusy() {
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
    assertThat(placement.chooseLoop(true)).isSameAs(ingestLoop);
    assertThat(placement.chooseLoop(false)).isSameAs(ingestLoop);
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
