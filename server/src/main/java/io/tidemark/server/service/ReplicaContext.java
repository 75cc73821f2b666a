package io.tidemark.server.service;

import io.netty.buffer.ByteBufAllocator;
import io.tidemark.client.internal.AsyncClient;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.replica.Replica;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Membership;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.server.cluster.NodeDirectory;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.runtime.CatchUpBudget;
import io.tidemark.storage.ReplicaStore;
import io.tidemark.transport.EventLoop;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * What a {@link ReplicaService} may use, on {@code eventLoop} only.
 *
 * @param client the node's embedded client, which runs on {@code eventLoop}
 * @param guardedExecutor runs a task on {@code eventLoop} unless the replica has stopped; use it to continue after a
 *        call of {@code client} or a timer
 */
public record ReplicaContext(NodeConfig config, LogDescriptor descriptor, NodeDirectory nodeDirectory,
    Replica replica, ReplicaStore store, EventLoop eventLoop, Executor guardedExecutor, ByteBufAllocator allocator,
    AsyncClient client, CatchUpBudget catchUpBudget) {

  /** Has {@link ReplicaService#getDeadlineNanos} read again, after a callback of {@code store} or {@code client}. */
  public void requestDeadlineCheck() {
    guardedExecutor.execute(() -> {});
  }

  /** Returns the log's current voters and learners, for {@code client}. */
  public Response.LogLocation locateLog() {
    return new Response.LogLocation(descriptor.logId(), descriptor.name(), nodeDirectory.listDialedNodes(
        replica.getRaft().getMembership().listMembers(Membership.Role.VOTER, Membership.Role.LEARNER)), 0);
  }

  /** Returns the current voters and learners other than this node. */
  public List<NodeInfo> listPeers() {
    return locateLog().replicas().stream().filter(node -> node.nodeId() != config.nodeId()).toList();
  }

}
