package io.tidemark.server.request;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.record.RecordBatches;
import io.tidemark.server.runtime.DecompressionScheduler;
import io.tidemark.server.runtime.NodeResources;
import io.tidemark.server.runtime.ResourceLimits;
import io.tidemark.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ValidationQueueTest {
  private static final int ATTRIBUTES_INDEX = 21;

  private static final class ManualLoop implements EventLoop {
    private final List<Runnable> tasks = new ArrayList<>();
    private long nanoTime;

    void runIteration() {
      List<Runnable> dueTasks = List.copyOf(tasks);
      tasks.clear();
      dueTasks.forEach(Runnable::run);
    }

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
      tasks.add(task);
      return () -> tasks.remove(task);
    }

    @Override
    public boolean inEventLoop() {
      return true;
    }

    @Override
    public long getNanoTime() {
      return nanoTime;
    }

    @Override
    public long getTimeMillis() {
      return 0;
    }
  }

  private ManualLoop loop = new ManualLoop();
  private final NodeResources resources = new NodeResources(new ResourceLimits(1L << 30, 1L << 30, 1024), loop);
  private final ValidationQueue queue = new ValidationQueue(resources);
  private final List<String> events = new ArrayList<>();

  @Test
  void yieldsTheLoopAfterATimeSliceAndAlternatesBetweenConnections() {
    submitBatch(queue, "a1", true);
    submitBatch(queue, "a2", true);
    submitBatch(queue, "a3", false);
    ValidationQueue other = new ValidationQueue(resources);
    submitBatch(other, "b1", false);
    submitBatch(other, "b2", true);
    assertThat(events).containsExactly("a1", "b1");

    loop.runIteration();
    assertThat(events).containsExactly("a1", "b1", "a2");
    loop.runIteration();
    loop.runIteration();
    assertThat(events).containsExactly("a1", "b1", "a2", "b2", "a3");
    assertThat(resources.getRequestQuota().getUsedBytes()).isZero();
  }

  @Test
  void followsItsConnectionToAnotherLoop() {
    submitBatch(queue, "a1", true);
    ByteBuf bytes = submitBatch(queue, "a2", true);
    ManualLoop formerLoop = loop;
    loop = new ManualLoop();

    formerLoop.runIteration();
    assertThat(events).containsExactly("a1");
    loop.runIteration();
    assertThat(events).containsExactly("a1", "a2");
    assertThat(bytes.refCnt()).isZero();
  }

  @Test
  void refusesAndReleasesTheWaitingBatchesOfAClosedConnection() {
    submitBatch(queue, "a1", true);
    ByteBuf bytes = submitBatch(queue, "a2", true);

    queue.close();
    loop.runIteration();

    assertThat(events).containsExactly("a1", "a2 refused");
    assertThat(bytes.refCnt()).isZero();
    assertThat(resources.getRequestQuota().getUsedBytes()).isZero();
  }

  @Test
  void closesTheConnectionIfADeferredValidationThrows() {
    submitBatch(queue, "a1", true);
    ByteBuf bytes = Unpooled.buffer().writeZero(RecordBatches.HEADER_BYTES).setShort(ATTRIBUTES_INDEX, 1);
    queue.submitBatch(() -> loop, bytes, (_, _) -> {}, () -> events.add("closed"), () -> {
      throw new IllegalStateException("injected failure");
    });
    submitBatch(queue, "a3", true);

    assertThatThrownBy(loop::runIteration).hasMessage("injected failure");
    loop.runIteration();

    assertThat(events).containsExactly("a1", "closed", "a3 refused");
    assertThat(bytes.release()).isTrue();
  }

  private ByteBuf submitBatch(ValidationQueue target, String name, boolean isCompressed) {
    ByteBuf bytes = Unpooled.buffer().writeZero(RecordBatches.HEADER_BYTES).setShort(ATTRIBUTES_INDEX,
        isCompressed ? 1 : 0);
    target.submitBatch(() -> loop, bytes, (_, _) -> events.add(name + " refused"), () -> {}, () -> {
      events.add(name);
      loop.nanoTime += isCompressed ? DecompressionScheduler.TIME_SLICE_NANOS : 0;
    });
    bytes.release();
    return bytes;
  }
}
