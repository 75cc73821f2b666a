package io.tidemark.client.internal;

import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SessionCommand;
import io.tidemark.protocol.model.NodeInfo;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A request that only the leader of a log can answer. */
final class LeaderCall extends RetryingCall implements LogRoute.Watcher {
  private final Response.LogLocation location;
  private final Backoff backoff;
  private @Nullable LogRoute route;
  private @Nullable NodeInfo target;
  private long sendNanos;

  LeaderCall(ClientContext context, Response.LogLocation location, Supplier<Message> requestFactory, Duration timeout) {
    super(context, LogRoute.describeLog(location), requestFactory, timeout);
    this.location = location;
    backoff = new Backoff(context.random);
  }

  /** Returns the node that got the latest attempt. */
  NodeInfo getTarget() {
    return Objects.requireNonNull(target);
  }

  @Override
  void sendAttempt() {
    getRoute().addWatcher(this);
    NodeInfo leader = findTarget();
    if (leader != null) {
      target = leader;
      sendNanos = context.loop.getNanoTime();
      sendTo(leader.address());
    }
  }

  @Override
  void handleTransientFailure(Failure failure) {
    retryTimer.scheduleIfIdle(backoff.nextDelayNanos());
    getRoute().reportFailure(getTarget(), failure);
  }

  @Override
  void onEnded(boolean answered) {
    getRoute().removeWatcher(this);
  }

  @Override
  String getLastProblem() {
    return getRoute().getLastProblem();
  }

  @Override
  public void onLeaderChanged() {
    // After a failure, the node that failed is not asked again before the backoff has passed.
    NodeInfo leader = findTarget();
    if (!retryTimer.isScheduled() || leader != null && !leader.equals(target)) {
      cancelAttempt();
      sendAttempt();
    }
  }

  @Override
  public void onLogDeleted(Failure failure) {
    finish(failure, true);
  }

  @Override
  public long getWaitNanos(long nowNanos) {
    return isAwaitingResponse() ? nowNanos - sendNanos : 0;
  }

  @Override
  boolean isForwarded() {
    return getRoute().getLeader() == null && findTarget() != null;
  }

  private @Nullable NodeInfo findTarget() {
    return getRequest() instanceof LogRequest.Control control && control.command() instanceof SessionCommand
        ? getRoute().getSessionTarget() : getRoute().getLeader();
  }

  private LogRoute getRoute() {
    if (route == null) {
      route = context.getRoute(location);
    }
    return route;
  }
}
