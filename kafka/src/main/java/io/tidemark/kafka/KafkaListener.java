package io.tidemark.kafka;

import io.tidemark.kafka.access.Caller;
import io.tidemark.kafka.access.Cluster;
import io.tidemark.kafka.access.Refusals;
import io.tidemark.kafka.data.ProducerIds;
import io.tidemark.kafka.group.GroupCoordinator;
import io.tidemark.protocol.model.Address;
import io.tidemark.server.Node;
import io.tidemark.server.config.NodeConfig;
import java.io.IOException;
import java.time.InstantSource;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the Kafka connections of a node share. It stops with the node's network. */
public record KafkaListener(Cluster cluster, Refusals refusals, ProducerIds producerIds, GroupCoordinator coordinator) {
  private static final Logger LOGGER = LoggerFactory.getLogger(KafkaListener.class);

  /** Listens if the node has the setting {@code kafka-address}. */
  public static Optional<KafkaListener> start(NodeConfig config, Node node) throws IOException {
    Optional<Address> address = config.kafkaListenAddress();
    if (address.isEmpty()) {
      return Optional.empty();
    }
    Cluster cluster = new Cluster(config, node);
    Refusals refusals = new Refusals(node.getSampler());
    var listener = new KafkaListener(cluster, refusals, new ProducerIds(config.nodeId(), InstantSource.system()),
        new GroupCoordinator(cluster, node.getMetadataLog(), refusals));
    var context = new ListenerContext(cluster.getSecurity(), cluster.getResources(), cluster.getAllocator(),
        (socket, identity, software) -> new RequestDispatcher(listener, new Caller(cluster, socket, identity, software),
            software));
    node.getNetwork().listen(address.get(), socket -> new KafkaConnection(context, socket));
    LOGGER.info("node {} serves the Kafka protocol on {}", config.nodeId(), address.get());
    return Optional.of(listener);
  }
}
