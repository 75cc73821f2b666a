package io.tidemark.client.internal;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Units;
import io.tidemark.protocol.message.Failure;
import java.util.function.Consumer;

/** Limits how long a subscription looks for a source, and explains why it found none. */
final class SubscriptionTimeout {
  private final ClientContext context;
  private final SubscriptionSpec spec;
  private final Timer timer;
  private long startFrameCount;
  /** Whether the latest attempt that ended was refused by its node, rather than lost. */
  private boolean hasNodeAnswered;
  private String lastProblem = "";
  private boolean waitsForArchive;

  /** {@code subject} names the log in the failure that {@code onTimeout} receives. */
  SubscriptionTimeout(ClientContext context, SubscriptionSpec spec, String subject, Consumer<Failure> onTimeout) {
    this.context = context;
    this.spec = spec;
    timer = new Timer(context.loop, () -> onTimeout.accept(createFailure(subject)));
  }

  void startIfIdle() {
    if (!spec.timeout().isZero() && !timer.isScheduled()) {
      startFrameCount = context.connections.getFrameCount();
      timer.scheduleIfIdle(spec.timeout().toNanos());
    }
  }

  /** A read that ends has found a new source only once that sends records. */
  void recordSubscribed(boolean wasOpened) {
    if (!wasOpened || spec.follow()) {
      timer.cancel();
    }
  }

  void cancel() {
    timer.cancel();
  }

  void recordProblem(String problem) {
    lastProblem = problem;
    waitsForArchive = false;
  }

  void recordFailure(Failure failure) {
    hasNodeAnswered = !Failures.isConnectionLoss(failure);
    if (lastProblem.isEmpty() || hasNodeAnswered || spec.nodeId() != 0) {
      lastProblem = failure.message();
      waitsForArchive = failure.waitsForArchive();
    }
  }

  private Failure createFailure(String subject) {
    if (waitsForArchive) {
      return ClientContext.createArchiveTimeoutFailure(subject, spec.timeout(), lastProblem);
    }
    String detail = " did not answer within " + Units.formatDuration(spec.timeout()) + " (" + lastProblem + "); ";
    if (spec.proxy().isPresent() && !hasNodeAnswered) {
      return Failure.of(ErrorCode.UNREACHABLE, "the read proxy at " + spec.proxy().get() + detail
          + "give an address that 'tidemark proxy list' shows, and not an http-address");
    }
    return spec.nodeId() != 0 && !hasNodeAnswered
        ? Failure.of(ErrorCode.UNREACHABLE, "node " + spec.nodeId() + detail + "start it, or read from another node")
        : context.createTimeoutFailure(subject, spec.timeout(), startFrameCount, lastProblem, false);
  }
}
