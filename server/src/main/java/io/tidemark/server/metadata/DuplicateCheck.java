package io.tidemark.server.metadata;

import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.server.catalog.Catalog;
import io.tidemark.server.catalog.NodeEntry;
import io.tidemark.server.loop.EventLoopContext;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Ends a process that has the configuration of a running node. The controller notices a second address, but not a
 * second process behind the same one, nor a copy of the cluster that has a controller of its own.
 * Runs on the metadata log's event loop.
 */
public final class DuplicateCheck {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final long RETRY_DELAY_NANOS = Duration.ofSeconds(5).toNanos();

  private final EventLoopContext loop;
  private final Catalog catalog;
  private final NodeInfo ownNode;
  private final long processNonce;
  private final Consumer<Throwable> onFatalError;
  private boolean closed;

  public DuplicateCheck(EventLoopContext loop, Catalog catalog, NodeInfo ownNode, long processNonce,
      Consumer<Throwable> onFatalError) {
    this.loop = loop;
    this.catalog = catalog;
    this.ownNode = ownNode;
    this.processNonce = processNonce;
    this.onFatalError = onFatalError;
  }

  /** Asks the node's advertised address, and the one in its stored catalog if that differs. */
  public void start() {
    checkAddress(ownNode);
    findListedNode().filter(listed -> !listed.address().equals(ownNode.address())).ifPresent(this::checkAddress);
  }

  public void close() {
    closed = true;
  }

  /** Repeats the request until a process of this node answers, or the address is neither advertised nor listed. */
  private void checkAddress(NodeInfo node) {
    loop.describeNodeDespiteQuarantine(node, TIMEOUT).thenAccept(answer -> {
      if (closed || !(node.equals(ownNode) || findListedNode().equals(Optional.of(node)))) {
        return;
      }
      if (answer.isEmpty()) {
        loop.eventLoop().schedule(RETRY_DELAY_NANOS, () -> checkAddress(node));
      } else if (answer.get().processNonce() != processNonce) {
        onFatalError.accept(new IllegalStateException("another process is running as node " + node.nodeId() + " at "
            + node.address() + "; give this one its own node-id and address, or start a copy of a cluster only where"
            + " it cannot reach the original"));
      }
    });
  }

  private Optional<NodeInfo> findListedNode() {
    return catalog.findNode(ownNode.nodeId()).map(NodeEntry::node);
  }
}
