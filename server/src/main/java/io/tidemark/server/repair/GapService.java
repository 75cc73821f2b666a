package io.tidemark.server.repair;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.consensus.RaftReplica;
import io.tidemark.core.watermark.LocalFloor;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.protocol.model.ReplicaStatus;
import io.tidemark.server.runtime.Deadlines;
import io.tidemark.server.runtime.Responder;
import io.tidemark.server.service.ReplicaContext;
import io.tidemark.server.service.ReplicaService;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * Notices that a replica's oldest files were removed although the floor has not passed them. Such a replica cannot tell
 * where its log began, so no repair restores the records, and it would never serve reads again. It is copied anew.
 */
public final class GapService implements ReplicaService {
  private static final Duration QUERY_INTERVAL = Duration.ofSeconds(1);

  private final ReplicaContext context;
  private final RaftReplica raft;
  private final Consumer<String> discardReplica;
  private long nextQueryNanos;
  private int queryCount;

  public GapService(ReplicaContext context, Consumer<String> discardReplica) {
    this.context = context;
    this.discardReplica = discardReplica;
    raft = context.replica().getRaft();
    nextQueryNanos = context.eventLoop().getNanoTime();
  }

  @Override
  public boolean handleRequest(LogRequest request, ByteBuf payload, Responder responder) {
    return false;
  }

  /**
   * The applied floor also lags after a restart or an install, so only the current floor proves a gap. The replica that
   * answers stores every record from that floor, so the files here are not the last copy.
   */
  @Override
  public void onDeadline() {
    nextQueryNanos = context.eventLoop().getNanoTime() + QUERY_INTERVAL.toNanos();
    LocalFloor localFloor = LocalFloor.of(raft.getSegments());
    // The client's own order would always begin with the same nodes, whose refusals can take the whole timeout.
    List<NodeInfo> peers = context.listPeers();
    if (peers.isEmpty()) {
      return;
    }
    NodeInfo peer = peers.get(Math.floorMod(queryCount++, peers.size()));
    var query = new LogRequest.Inspect(context.descriptor().logId(), Query.GetOffsets.STORED);
    context.client().callNode(peer, query, QUERY_INTERVAL).thenAcceptAsync(response -> {
      if (response instanceof Response.Offsets offsets && !localFloor.covers(new LocalFloor(offsets.floorOffset()))) {
        discardReplica.accept("the files for offsets [" + offsets.floorOffset() + ", " + localFloor.offset()
            + ") are missing; copying the log from its peers");
      }
    }, context.guardedExecutor());
  }

  @Override
  public OptionalLong getDeadlineNanos() {
    boolean isServing = raft.getState() == ReplicaStatus.State.ACTIVE
        || raft.getState() == ReplicaStatus.State.READ_REPLICA;
    return Deadlines.createIf(isServing && !raft.canServeReads(), nextQueryNanos);
  }

  @Override
  public void close() {
    // The guarded executor drops the answer to an open query.
  }
}
