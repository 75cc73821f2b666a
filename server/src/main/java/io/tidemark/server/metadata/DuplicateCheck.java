package io.tidemark.server.metadata;

import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.server.shard.Shard;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Ends a process that has the configuration of a running node. The controller notices a second address, but not a
 * second process behind the same one. Runs on the metadata log's event loop.
 */
final class DuplicateCheck {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final long RETRY_DELAY_NANOS = Duration.ofSeconds(5).toNanos();

  private final Shard shard;
  private final NodeInfo ownNode;
  private final long processNonce;
  private final Consumer<Throwable> onFatalError;
  private boolean closed;

  DuplicateCheck(Shard shard, NodeInfo ownNode, long processNonce, Consumer<Throwable> onFatalError) {
    this.shard = shard;
    this.ownNode = ownNode;
    this.processNonce = processNonce;
    this.onFatalError = onFatalError;
  }

  /** Asks the node's advertised address until a process of this node answers there. */
  void start() {
    shard.describeNode(ownNode, TIMEOUT).thenAccept(answer -> {
      if (closed) {
        return;
      }
      if (answer.isEmpty()) {
        shard.eventLoop().schedule(RETRY_DELAY_NANOS, this::start);
      } else if (answer.get().processNonce() != processNonce) {
        onFatalError.accept(new IllegalStateException("another process is running as node " + ownNode.nodeId() + " at "
            + ownNode.address() + "; give this one its own node-id and address"));
      }
    });
  }

  void close() {
    closed = true;
  }
}
