package io.tidemark.server.metadata;

import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.server.cluster.NodeDirectory;
import io.tidemark.server.loop.EventLoopContext;
import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds nodes at addresses that the catalog lacks. The catalog cannot record them while the metadata log needs those
 * nodes for a majority. Runs on the metadata log's event loop.
 */
final class PeerLocator {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerLocator.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final EventLoopContext loop;
  private final NodeDirectory directory;
  private final Runnable onRelocated;
  private final Set<Integer> probedNodeIds = new HashSet<>();

  PeerLocator(EventLoopContext loop, Runnable onRelocated) {
    this.loop = loop;
    this.onRelocated = onRelocated;
    directory = loop.nodeDirectory();
  }

  /**
   * Takes over an address if the node answers there and not at its known one, so that no second process displaces it.
   */
  void checkAddress(NodeInfo claimed) {
    Optional<NodeInfo> known = directory.findNode(claimed.nodeId());
    if (known.filter(node -> node.address().equals(claimed.address())).isPresent()
        || !probedNodeIds.add(claimed.nodeId())) {
      return;
    }
    CompletableFuture<Boolean> hasLeft =
        known.map(node -> loop.describeNode(node, TIMEOUT).thenApply(Optional::isEmpty))
            .orElseGet(() -> CompletableFuture.completedFuture(true));
    hasLeft.thenAcceptBoth(loop.describeNode(claimed, TIMEOUT), (isGone, answer) -> {
      probedNodeIds.remove(claimed.nodeId());
      if (isGone && answer.isPresent() && directory.findNode(claimed.nodeId()).equals(known)) {
        LOGGER.info("node {} is at {}", claimed.nodeId(), claimed.address());
        directory.relocateNode(answer.get().node());
        onRelocated.run();
      }
    });
  }
}
