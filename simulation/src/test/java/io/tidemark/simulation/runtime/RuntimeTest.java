package io.tidemark.simulation.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RuntimeTest {
  private static final long SECOND = 1_000_000_000L;

  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedProcess process = new SimulatedProcess(scheduler, new SimulatedClock(scheduler, -5, -50_000),
      Runnable::run);
  private final SimulatedEventLoop eventLoop = new SimulatedEventLoop(process, 10_000);
  private final DiskTiming timing = new DiskTiming(scheduler, 1_000_000);
  private final List<String> events = new ArrayList<>();

  @Test
  void pausedLoopRunsItsTasksInOrderAfterResuming() {
    eventLoop.execute(() -> events.add("first"));
    process.pause();
    eventLoop.execute(() -> events.add("second"));
    runFor(SECOND);
    assertThat(events).isEmpty();

    process.resume();
    eventLoop.execute(() -> events.add("third"));
    runFor(SECOND);
    assertThat(events).containsExactly("first", "second", "third");
  }

  @Test
  void timerFollowsTheDriftingClockOfItsHost() {
    long startNanos = eventLoop.getNanoTime();
    eventLoop.schedule(SECOND, () -> events.add("elapsed=" + (eventLoop.getNanoTime() - startNanos) / 1_000_000));
    eventLoop.schedule(SECOND, () -> events.add("cancelled")).cancel();
    runFor(SECOND);
    assertThat(events).isEmpty();

    runFor(SECOND);
    assertThat(events).containsExactly("elapsed=1000");
  }

  @Test
  void terminationCanComeBetweenDiskWorkAndItsCompletion() {
    new DiskExecutor(process, timing, DiskTiming.Work.WRITE).execute(() -> {
      events.add("work");
      eventLoop.execute(() -> events.add("completion"));
    });
    while (events.isEmpty()) {
      scheduler.runNextEvent(SECOND);
    }
    process.terminate();
    runFor(SECOND);
    assertThat(events).containsExactly("work");
  }

  @Test
  void stallBlocksWritesButNotReads() {
    timing.stall();
    new DiskExecutor(process, timing, DiskTiming.Work.WRITE).execute(() -> events.add("write"));
    new DiskExecutor(process, timing, DiskTiming.Work.READ).execute(() -> events.add("read"));
    runFor(SECOND);
    assertThat(events).containsExactly("read");

    timing.resume();
    runFor(SECOND);
    assertThat(events).containsExactly("read", "write");
  }

  @Test
  void allocatorCountsLiveBuffersAndOverwritesReleasedOnes() {
    ByteBuf buffer = process.getAllocator().directBuffer(1).writeByte(7);
    ByteBuffer view = buffer.nioBuffer();
    assertThat(process.getAllocator().getLiveBufferCount()).isOne();

    buffer.release();
    assertThat(process.getAllocator().getLiveBufferCount()).isZero();
    assertThat(view.get(0)).isNotEqualTo((byte) 7);
  }

  private void runFor(long durationNanos) {
    long deadlineNanos = scheduler.getNowNanos() + durationNanos;
    while (scheduler.getNowNanos() < deadlineNanos) {
      scheduler.runNextEvent(deadlineNanos);
    }
  }
}
