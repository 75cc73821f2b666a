package io.tidemark.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.model.Address;
import io.tidemark.transport.EventLoop;
import java.net.Socket;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class AcceptBacklogTest extends LoopbackTest {
  private static final int CONNECTION_COUNT = 100;

  @Test
  void acceptsBacklogOfAbandonedConnectionsInOneIteration() throws Exception {
    Address address = fixture.listen();
    EventLoop acceptingLoop = fixture.network.getEventLoops().get(0);
    Semaphore blocked = new Semaphore(0);
    Semaphore resumed = new Semaphore(0);
    acceptingLoop.execute(() -> {
      blocked.release();
      resumed.acquireUninterruptibly();
      // Timers are collected when a task phase begins, so exactly one phase of socket reads precedes this task.
      acceptingLoop.schedule(0, resumed::acquireUninterruptibly);
    });
    try {
      blocked.acquire();
      for (int index = 0; index < CONNECTION_COUNT; index++) {
        new Socket(address.host(), address.port()).close();
      }
      resumed.release();

      // Every second connection is assigned to the loop that is not blocked.
      for (int index = 0; index < CONNECTION_COUNT / 2; index++) {
        assertThat(fixture.acceptedEndpoints.poll(10, TimeUnit.SECONDS)).as("connection %d", index).isNotNull();
      }
    } finally {
      resumed.release(2);
    }
    LoopbackFixture.waitUntil(() -> fixture.acceptedEndpoints.size() == CONNECTION_COUNT / 2);
  }
}
