package io.tidemark.server.service;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tidemark.core.consensus.Leader;
import io.tidemark.core.consensus.RaftReplica;
import io.tidemark.core.log.LogTail;
import io.tidemark.core.retention.LeaderCommand;
import io.tidemark.core.retention.LogExtent;
import io.tidemark.core.retention.RetentionState;
import io.tidemark.core.state.Proposal;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.storage.blob.BlobStore;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The operations on one replica that the classes of this package share. Used on the replica's event loop. */
public record ReplicaAccess(ReplicaContext context) {
  public RetentionState getState() {
    return context.replica().getRetention();
  }

  public RaftReplica getRaft() {
    return context.replica().getRaft();
  }

  public BlobStore getBlobStore() {
    return context.store().getBlobStore();
  }

  public long getLogId() {
    return context.descriptor().logId();
  }

  public int getNodeId() {
    return context.config().nodeId();
  }

  public long getNanoTime() {
    return context.eventLoop().getNanoTime();
  }

  /** Returns the end of the applied entries. */
  public LogTail getVisibleTail() {
    return getRaft().getWatermarks().getVisible().tail();
  }

  public LogExtent getExtent() {
    return new LogExtent(getRaft().getSegments(), getVisibleTail(), getState().getLostRanges());
  }

  /** Returns the leader role if this replica has it and has applied every entry of earlier terms. */
  public @Nullable Leader findReadyLeader() {
    Leader leader = getRaft().getLeader();
    return leader != null && leader.isReady() ? leader : null;
  }

  public List<NodeInfo> listPeers() {
    return context.listPeers();
  }

  public boolean isBlobObsolete(String name) {
    return getState().isBlobObsolete(name, getVisibleTail().getIndex());
  }

  public void proposeCommand(LeaderCommand command, Consumer<Response> onResponse) {
    context.replica().propose(
        Proposal.Control.ofLeaderCommand(null, command, onResponse));
  }

  /** Runs {@code task} in a later turn of the event loop, unless the replica has stopped by then. */
  public void scheduleTask(long delayNanos, Runnable task) {
    if (delayNanos > 0) {
      context.eventLoop().schedule(delayNanos, () -> context.guardedExecutor().execute(task));
    } else {
      context.eventLoop().execute(() -> context.guardedExecutor().execute(task));
    }
  }

  /** Sends a request to a peer, and takes over {@code payload}. The handler runs unless the replica has stopped. */
  public void callPeer(NodeInfo peer, LogRequest request, List<ByteBuf> payload, Duration timeout,
      BiConsumer<Response, byte[]> handler) {
    context.client().callNode(peer, request, payload, timeout, (response, responsePayload) -> {
      // A copy needs no release, which a task that is dropped could not do.
      byte[] bytes = ByteBufUtil.getBytes(responsePayload);
      context.guardedExecutor().execute(() -> handler.accept(response, bytes));
    });
  }

  /** Creates a failure whose message begins with this node and log. */
  public Failure createFailure(ErrorCode code, String problem) {
    return Failure.of(code, "log '" + context.descriptor().name() + "' on node " + getNodeId() + ": " + problem);
  }
}
