package io.tidemark.server.request;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.server.loop.NodeServices;
import io.tidemark.server.metadata.DiskProbe;
import io.tidemark.server.peer.PeerProbes;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Answers pings at once, and describes the node and its cluster on the metadata log's event loop. */
record NodeStatusHandlers(ResponseExecutor executor, Supplier<Response> clusterDescription,
    Supplier<Response> nodeDescription, DiskProbe diskProbe, PeerProbes peerProbes, NodeServices services) {
  void registerHandlers(RequestTable.Builder table) {
    table.addUncountedHandler(NodeRequest.Ping.class, (_, context) -> context.responder().respond(Response.DONE));
    table.addHandler(NodeRequest.DescribeCluster.class, this::describeCluster);
    table.addNodeHandler(NodeRequest.DescribeNode.class, executor.wrapHandler(this::describeNode));
    table.addNodeHandler(NodeRequest.ProbeLinks.class, executor.wrapHandler(peerProbes::probeOwnLinks));
    table.addNodeHandler(NodeRequest.ProbeCpu.class, executor.wrapHandler(_ -> peerProbes.probeOwnCpu()));
  }

  private void describeCluster(NodeRequest.DescribeCluster request, RequestContext context) {
    if (request.proxySearch().isPresent() && services.nodeDirectory().getClusterFormat() >= FormatVersion.V3) {
      context.responder()
          .respond(services.proxies().findProxies(request.proxySearch().get(), context.connection().getPeerHost()));
    } else {
      executor.wrapHandler(_ -> CompletableFuture.completedFuture(clusterDescription.get())).accept(request,
          context.responder());
    }
  }

  private CompletableFuture<Response> describeNode(NodeRequest.DescribeNode request) {
    if (!request.probesDisk()) {
      return CompletableFuture.completedFuture(nodeDescription.get());
    }
    return diskProbe.probeDisk()
        .thenApply(error -> error.isEmpty() ? nodeDescription.get() : Failure.of(ErrorCode.REPLICA_UNAVAILABLE, error));
  }
}
