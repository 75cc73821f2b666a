package io.tidemark.server.read;

import io.tidemark.server.runtime.CatchUpBudget;
import io.tidemark.transport.EventLoop;
import java.time.Duration;
import java.util.concurrent.Executor;

/**
 * What a {@link FanOut} needs besides its {@link RecordSource}.
 *
 * @param serverName names this process in error messages, such as {@code node 3}
 * @param guardedExecutor runs a task on {@code eventLoop} unless the source is closed
 * @param stalenessTimeout the staleness of the source above which subscriptions fail, except local ones
 * @param readTimeout the duration of an uncached read above which the subscriptions that wait for one fail
 */
public record ReadContext(String serverName, String logName, EventLoop eventLoop, Executor guardedExecutor,
    CatchUpBudget catchUpBudget, Duration stalenessTimeout, Duration readTimeout, Executor filterExecutor) {
  /** Runs each filter on its reader's event loop, which suits a process that takes no appends. */
  public ReadContext(String serverName, String logName, EventLoop eventLoop, Executor guardedExecutor,
      CatchUpBudget catchUpBudget, Duration stalenessTimeout, Duration readTimeout) {
    this(serverName, logName, eventLoop, guardedExecutor, catchUpBudget, stalenessTimeout, readTimeout, Runnable::run);
  }
}
