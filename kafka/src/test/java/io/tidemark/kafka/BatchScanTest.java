package io.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.tidemark.kafka.access.BatchScan;
import io.tidemark.kafka.access.Caller;
import io.tidemark.kafka.access.Cluster;
import io.tidemark.kafka.access.Futures;
import io.tidemark.kafka.wire.ClientSoftware;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Identity;
import io.tidemark.transport.Connection;
import io.tidemark.transport.EventLoop;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SharedCluster.class)
class BatchScanTest {
  /** Exceeds the time slice of a loop. */
  private static final long VISIT_NANOS = Duration.ofMillis(11).toNanos();
  private static final int SCAN_COUNT = 20;

  private record IdleConnection(EventLoop loop) implements Connection {
    @Override
    public EventLoop getEventLoop() {
      return loop;
    }

    @Override
    public void send(long requestId, Message message, List<ByteBuf> payload) {}

    @Override
    public long getQueuedBytes() {
      return 0;
    }

    @Override
    public void setReading(boolean reading) {}

    @Override
    public void close() {}
  }

  @Test
  void completesWithAFailureIfTheVisitorCannotDecodeABatch(TestCluster testCluster) {
    Cluster cluster = testCluster.getListener(1).cluster();
    Caller caller =
        new Caller(cluster, new IdleConnection(cluster.getEventLoop()), Identity.UNRESTRICTED, ClientSoftware.JAVA);
    long logId = ((Response.LogLocation) caller.resolveTopic(testCluster.createLog(1)).join()).logId();

    assertThat(BatchScan.scanLog(caller, logId, 0, 0, (_, _, _) -> {
      throw new MalformedDataException("invalid frame");
    })).succeedsWithin(Duration.ofSeconds(30)).isInstanceOfSatisfying(Failure.class,
        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.CORRUPT_DATA));
  }

  @Test
  void runsTimersBetweenTheSlowBatchesOfConcurrentScans(TestCluster testCluster) {
    Cluster cluster = testCluster.getListener(1).cluster();
    EventLoop loop = cluster.getEventLoop();
    Caller caller = new Caller(cluster, new IdleConnection(loop), Identity.UNRESTRICTED, ClientSoftware.JAVA);
    long logId = ((Response.LogLocation) caller.resolveTopic(testCluster.createLog(1)).join()).logId();
    AtomicInteger pendingTimerCount = new AtomicInteger();
    List<Integer> observedCounts = new CopyOnWriteArrayList<>();
    BatchScan.Visitor visitor = (_, _, _) -> {
      observedCounts.add(pendingTimerCount.getAndIncrement());
      loop.schedule(1_000, pendingTimerCount::decrementAndGet);
      long startNanos = loop.getNanoTime();
      while (loop.getNanoTime() - startNanos < VISIT_NANOS) {
        LockSupport.parkNanos(VISIT_NANOS);
      }
      return false;
    };

    Futures.mapAll(Collections.nCopies(SCAN_COUNT, logId), id -> BatchScan.scanLog(caller, id, 0, 0, visitor)).join();

    assertThat(observedCounts).hasSize(SCAN_COUNT).containsOnly(0);
  }
}
