package io.tidemark.server.replica;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.consensus.RaftReplica;
import io.tidemark.core.replica.Replica;
import io.tidemark.core.watermark.Watermarks;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.server.runtime.Responder;
import io.tidemark.server.service.ReplicaContext;
import io.tidemark.server.service.ReplicaService;
import java.util.Optional;
import java.util.OptionalLong;

/** Tells read proxies the state by which this replica admits and refuses its own readers. */
record ReadStateService(ReplicaContext context) implements ReplicaService {
  @Override
  public boolean handleRequest(LogRequest request, ByteBuf payload, Responder responder) {
    if (!(request instanceof ReplicaRequest.GetReadState get)) {
      return false;
    }
    RaftReplica raft = context.replica().getRaft();
    if (get.local()) {
      responder.respond(createResponse(get, raft.canServeReads()
          && raft.getLeaderSilenceNanos() <= context.config().electionTimeout().multipliedBy(2).toNanos()));
    } else {
      raft.addReadBarrier(passed -> responder.respond(createResponse(get, passed)));
    }
    return true;
  }

  @Override
  public OptionalLong getDeadlineNanos() {
    return OptionalLong.empty();
  }

  @Override
  public void close() {}

  private Response createResponse(ReplicaRequest.GetReadState request, boolean isCurrent) {
    Replica replica = context.replica();
    if (!isCurrent) {
      return replica.createUnavailableFailure();
    }
    Optional<Failure> refusal = replica.getRetention().checkPosition(request.offset(), request.consumerName());
    if (refusal.isPresent()) {
      return refusal.get();
    }
    Watermarks watermarks = replica.getRaft().getWatermarks();
    long floorOffset = watermarks.getFloor().offset();
    long endOffset = watermarks.getVisible().getOffset();
    return request.local()
        ? new Response.Offsets(floorOffset, endOffset)
        : new ReadResponse.ReadState(floorOffset, endOffset, replica.getVersion(), replica.getHistory().listTerms(),
            replica.getRetention().listEvictedConsumerNames(),
            Optional.of(watermarks.getVisible().tail().bytePosition()));
  }
}
