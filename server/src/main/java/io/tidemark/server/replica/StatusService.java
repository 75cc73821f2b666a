package io.tidemark.server.replica;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.consensus.RaftReplica;
import io.tidemark.core.replica.Replica;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.StatusResponse;
import io.tidemark.server.cluster.NodeDirectory;
import io.tidemark.server.runtime.Deadlines;
import io.tidemark.server.runtime.Responder;
import io.tidemark.server.service.ReplicaContext;
import io.tidemark.server.service.ReplicaService;
import io.tidemark.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * Answers {@link ReplicaRequest.DescribeReplica}. A client that has lost its leader is answered when the next one is
 * known, so it neither polls nor learns the result of an election late.
 */
final class StatusService implements ReplicaService {
  private static final int MAX_WAIT_MILLIS = 3_000;

  private record Waiter(long knownTerm, long deadlineNanos, Responder responder) {}

  private final Replica replica;
  private final EventLoop eventLoop;
  private final NodeDirectory nodeDirectory;
  private final List<Waiter> waiters = new ArrayList<>();

  StatusService(ReplicaContext context) {
    replica = context.replica();
    eventLoop = context.eventLoop();
    nodeDirectory = context.nodeDirectory();
  }

  @Override
  public boolean handleRequest(LogRequest request, ByteBuf payload, Responder responder) {
    if (!(request instanceof ReplicaRequest.DescribeReplica describe)) {
      return false;
    }
    long waitNanos = TimeUnit.MILLISECONDS.toNanos(Math.min(describe.maxWaitMillis(), MAX_WAIT_MILLIS));
    Waiter waiter = new Waiter(describe.knownTerm(), eventLoop.getNanoTime() + waitNanos, responder);
    if (isDue(waiter)) {
      responder.respond(createReport());
    } else {
      waiters.add(waiter);
    }
    return true;
  }

  /** Called after each turn of the replica. */
  void answerWaiters() {
    if (waiters.isEmpty()) {
      return;
    }
    // After an election every client is due, and one report serves them all.
    List<Waiter> dueWaiters = new ArrayList<>();
    waiters.removeIf(waiter -> isDue(waiter) && dueWaiters.add(waiter));
    if (!dueWaiters.isEmpty()) {
      StatusResponse.ReplicaReport report = createReport();
      dueWaiters.forEach(waiter -> waiter.responder().respond(report));
    }
  }

  @Override
  public OptionalLong getDeadlineNanos() {
    return waiters.isEmpty()
        ? OptionalLong.empty()
        : waiters.stream().mapToLong(Waiter::deadlineNanos).reduce(Deadlines::selectEarlier);
  }

  @Override
  public void close() {
    waiters.forEach(waiter -> waiter.responder().respond(replica.createUnavailableFailure()));
    waiters.clear();
  }

  private boolean isDue(Waiter waiter) {
    RaftReplica raft = replica.getRaft();
    return eventLoop.getNanoTime() - waiter.deadlineNanos() >= 0 || raft.getLeader() != null
        || raft.getLeaderId() != 0 && raft.getTerm() > waiter.knownTerm();
  }

  private StatusResponse.ReplicaReport createReport() {
    return new StatusResponse.ReplicaReport(replica.getStatus(),
        replica.getRaft().getWatermarks().getVisible().getIndex() + 1, replica.getRetention().getBudgetBytes(),
        eventLoop.getNanoTime(), nodeDirectory.getClusterFormat() >= FormatVersion.V3);
  }
}
