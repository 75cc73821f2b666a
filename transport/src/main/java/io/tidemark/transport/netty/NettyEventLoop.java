package io.tidemark.transport.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.tidemark.transport.EventLoop;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An event loop and its open connections, each of which it closes before its thread ends. */
final class NettyEventLoop implements EventLoop {
  private static final Logger LOGGER = LoggerFactory.getLogger(NettyEventLoop.class);
  private static final long SHUTDOWN_TIMEOUT_SECONDS = 5;

  private final BatchingIoLoop ioLoop;
  private final Set<NettyConnection> connections = new HashSet<>();
  private volatile boolean stopped;

  NettyEventLoop(BatchingIoLoop ioLoop) {
    this.ioLoop = ioLoop;
  }

  @Override
  public void execute(Runnable task) {
    tryExecute(task);
  }

  @Override
  public void executeBeforeFlush(Runnable task) {
    ioLoop.addFirstFlushTask(task);
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    try {
      Future<?> future = ioLoop.schedule(() -> runScheduledTask(task), delayNanos, TimeUnit.NANOSECONDS);
      return () -> future.cancel(false);
    } catch (RejectedExecutionException e) {
      return () -> {};
    }
  }

  @Override
  public boolean inEventLoop() {
    return ioLoop.inEventLoop();
  }

  @Override
  public long getNanoTime() {
    return System.nanoTime();
  }

  @Override
  public long getTimeMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public void setMinIterationInterval(long intervalNanos) {
    ioLoop.setMinIterationInterval(intervalNanos);
  }

  @Override
  public void setReplyDue(boolean isDue) {
    ioLoop.setReplyDue(isDue);
  }

  @Override
  public boolean watchDescriptor(int descriptor, Runnable onReadable) {
    if (!ioLoop.isCompatible(WatchedDescriptor.class)) {
      return false;
    }
    ioLoop.register(new WatchedDescriptor(new FileDescriptor(descriptor), onReadable)).syncUninterruptibly().getNow()
        .submit(EpollIoOps.EPOLLIN);
    return true;
  }

  @Override
  public double getUtilization() {
    return ioLoop.getUtilization();
  }

  /** Counts the rest of the current iteration as work. */
  void recordInput() {
    ioLoop.recordInput();
  }

  /** Queues a task, and returns false if the task was dropped because the loop has stopped. */
  boolean tryExecute(Runnable task) {
    if (stopped) {
      return false;
    }
    try {
      ioLoop.execute(task);
      return true;
    } catch (RejectedExecutionException e) {
      return false;
    }
  }

  ChannelFuture registerChannel(Channel channel) {
    return ioLoop.register(channel);
  }

  void addFlushTask(Runnable flushTask) {
    ioLoop.addFlushTask(flushTask);
  }

  /** Tracks a connection, and returns false if the loop has stopped. Call it on this loop. */
  boolean addConnection(NettyConnection connection) {
    return !stopped && connections.add(connection);
  }

  void removeConnection(NettyConnection connection) {
    connections.remove(connection);
  }

  /** Starts the shutdown, which follows the tasks that are already queued. */
  void stop() {
    execute(() -> {
      // Netty does not terminate while tasks keep arriving, so later ones are dropped.
      stopped = true;
      ioLoop.shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      List.copyOf(connections).forEach(connection -> connection.closeNow(NettyConnection.NETWORK_CLOSED_REASON));
    });
  }

  void awaitTermination() {
    if (!ioLoop.terminationFuture().awaitUninterruptibly(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
      LOGGER.warn("Event loop {} did not stop within {} s", ioLoop.threadProperties().name(), SHUTDOWN_TIMEOUT_SECONDS);
    }
  }

  /** Netty stores the exception of a scheduled task in a future that nobody reads. */
  private static void runScheduledTask(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      LOGGER.error("A scheduled task failed", e);
    }
  }
}
