package io.tidemark.server.shard;

import io.tidemark.client.ClientOptions;
import io.tidemark.client.internal.AsyncClient;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.server.NodeEnvironment;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.transport.EventLoop;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * One event loop with its outgoing connections. Used only on that loop.
 *
 * @param client for requests to any node, this one included
 */
public record Shard(EventLoop eventLoop, Map<Integer, PeerLink> links, AsyncClient client, SplittableRandom random) {
  /** Begins the actor of every command that a node issues itself. */
  public static final String NODE_ACTOR_PREFIX = "node:";

  public static Shard create(NodeConfig config, NodeEnvironment environment, int lane, EventLoop eventLoop) {
    Map<Integer, PeerLink> links = new TreeMap<>();
    for (NodeInfo node : config.nodes()) {
      var hello = new PeerMessage.Hello(config.clusterId(), config.nodeId(), node.nodeId(), lane);
      links.put(node.nodeId(), new PeerLink(environment.network(), eventLoop, config.getDialAddress(node), hello));
    }
    SplittableRandom random = new SplittableRandom(environment.random().nextLong());
    ClientOptions options = ClientOptions.builder().rack(config.getOwnNode().rack())
        .actor(NODE_ACTOR_PREFIX + config.nodeId()).build();
    AsyncClient client = new AsyncClient(environment.network(), eventLoop, List.of(config.getOwnNode().address()),
        options, random.split());
    return new Shard(eventLoop, links, client, random);
  }

  public void close() {
    client.close();
    eventLoop.execute(() -> links.values().forEach(PeerLink::close));
  }
}
