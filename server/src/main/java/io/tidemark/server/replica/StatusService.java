package io.tidemark.server.replica;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.consensus.RaftReplica;
import io.tidemark.core.replica.Replica;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Response;
import java.util.ArrayList;
import java.util.List;

/**
 * Answers {@link LogRequest.DescribeReplica}. A client that has lost its leader is answered when the next one is known,
 * so it neither polls nor learns the result of an election late.
 */
final class StatusService implements ReplicaService {
  private record Waiter(long knownTerm, Responder responder) {}

  private final Replica replica;
  private final List<Waiter> waiters = new ArrayList<>();

  StatusService(ReplicaContext context) {
    replica = context.replica();
  }

  @Override
  public boolean handleRequest(LogRequest request, ByteBuf payload, Responder responder) {
    if (!(request instanceof LogRequest.DescribeReplica describe)) {
      return false;
    }
    Waiter waiter = new Waiter(describe.knownTerm(), responder);
    if (!answerIfLeaderKnown(waiter)) {
      waiters.add(waiter);
    }
    return true;
  }

  @Override
  public void onDrained() {
    waiters.removeIf(this::answerIfLeaderKnown);
  }

  @Override
  public void onTick() {
    waiters.forEach(this::sendReport);
    waiters.clear();
  }

  @Override
  public boolean hasPendingWork() {
    return !waiters.isEmpty();
  }

  @Override
  public void close() {
    waiters.clear();
  }

  private boolean answerIfLeaderKnown(Waiter waiter) {
    RaftReplica raft = replica.getRaft();
    boolean isKnown = waiter.knownTerm() == 0 || raft.getLeader() != null
        || raft.getLeaderId() != 0 && raft.getTerm() > waiter.knownTerm();
    if (isKnown) {
      sendReport(waiter);
    }
    return isKnown;
  }

  private void sendReport(Waiter waiter) {
    waiter.responder().respond(new Response.ReplicaReport(replica.getStatus()));
  }
}
