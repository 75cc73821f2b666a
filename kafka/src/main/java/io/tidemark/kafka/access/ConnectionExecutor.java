package io.tidemark.kafka.access;

import io.tidemark.transport.Connection;
import io.tidemark.transport.EventLoop;
import java.util.concurrent.Executor;

/** Runs tasks on a connection's event loop, which may change: at once if the caller is on that loop. */
public record ConnectionExecutor(Connection connection) implements Executor {
  @Override
  public void execute(Runnable task) {
    EventLoop eventLoop = connection.getEventLoop();
    if (eventLoop.inEventLoop()) {
      task.run();
    } else {
      eventLoop.execute(() -> execute(task));
    }
  }
}
