package io.tidemark.server.controller;

import io.tidemark.client.TidemarkException;
import io.tidemark.client.internal.AsyncClient;
import io.tidemark.client.internal.AsyncSession;
import io.tidemark.client.internal.Failures;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.placement.ClusterLayout;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Response;
import io.tidemark.server.catalog.Catalog;
import io.tidemark.server.catalog.CatalogRecord;
import io.tidemark.server.catalog.LogMetadata;
import io.tidemark.server.cluster.ClusterClock;
import io.tidemark.server.cluster.NodeDirectory;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.loop.EventLoopContext;
import io.tidemark.server.replica.ReplicaManager;
import io.tidemark.transport.EventLoop;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the parts of one controller share. Everything but the constructor and {@link #isClosed} runs on the
 * controller's own event loop, so that its long tasks delay no replica and no heartbeat.
 *
 * <p>
 * The controller writes through a named session, and opening that session fences every earlier controller. Once its
 * first record is in the catalog, no record of theirs can follow, so it may plan from the catalog and its own
 * unfinished writes alone. A write with an unknown outcome ends it, and the next controller starts from the catalog.
 */
final class ControllerContext {
  static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

  private static final Logger LOGGER = LoggerFactory.getLogger(ControllerContext.class);
  private static final String SESSION_NAME = "controller";
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(10);

  final NodeConfig config;
  final NodeDirectory nodeDirectory;
  final ClusterClock clock;
  final AsyncClient client;
  final EventLoop eventLoop;
  final CatalogMirror metadataLog;
  final Catalog catalog;
  final int ownFormatVersion;
  final EventLoopContext loop;
  /** One controller writes to one history, so its logs can share this. */
  final long logIdBase;
  final ClusterLayout layout = new ClusterLayout();
  final UnrecordedMoves unrecordedMoves = new UnrecordedMoves();
  private @Nullable AsyncSession session;
  private volatile boolean closed;

  ControllerContext(ReplicaManager replicas, CatalogMirror metadataLog, EventLoopContext loop, int ownFormatVersion) {
    this.ownFormatVersion = ownFormatVersion;
    this.metadataLog = metadataLog;
    config = replicas.getConfig();
    nodeDirectory = replicas.getNodeDirectory();
    clock = replicas.getClock();
    this.loop = loop;
    client = loop.client();
    eventLoop = client.getEventLoop();
    catalog = metadataLog.getCatalog();
    logIdBase = LogDescriptor.drawIdBase(replicas.getLoopContext(LogDescriptor.METADATA_LOG_ID).random());
  }

  /** Fences the earlier controllers, and returns this one's epoch. */
  CompletableFuture<Long> openSession() {
    return client.openSession(metadataLog.getLocation(), SESSION_NAME, CALL_TIMEOUT).thenCompose(opened -> {
      session = opened;
      if (closed) {
        opened.close();
      }
      return appendRecord(new CatalogRecord.ControllerStarted(config.nodeId()));
    });
  }

  /** Completes with the record's offset plus 1 once it is in the catalog. Concurrent records share a batch. */
  CompletableFuture<Long> appendRecord(CatalogRecord record) {
    if (closed) {
      return CompletableFuture.failedFuture(createClosedException());
    }
    return Objects.requireNonNull(session).append(null, CatalogRecord.CODEC.encode(record))
        .thenCompose(offset -> metadataLog.awaitOffset(offset + 1, WRITE_TIMEOUT).thenApply(_ -> offset + 1))
        .handle((version, error) -> {
          if (error != null && !closed) {
            LOGGER.warn("the controller stops, because it cannot write to the metadata log: {}", error.toString());
            close();
          }
          if (closed) {
            throw createClosedException();
          }
          return version;
        });
  }

  /** Returns where the log is, for {@link #client}. */
  Response.LogLocation locateLog(LogMetadata log, int leaderId) {
    return log.toLocation(nodeDirectory::listDialedNodes, leaderId);
  }

  /** Runs a task after a delay, unless the controller has ended by then. */
  void scheduleTask(long delayNanos, Runnable task) {
    eventLoop.schedule(delayNanos, () -> runGuarded(task));
  }

  /** Passes on the outcome of a call, with a {@link Failure} for an exception, unless the controller has ended. */
  void onResponse(CompletableFuture<? extends Response> call, Consumer<Response> handler) {
    call.whenComplete(
        (response,
            error) -> runGuarded(() -> handler.accept(error == null ? response : Failures.unwrapFailure(error))));
  }

  /** A defect ends only the controller: the node's replicas do not depend on it, and every successor would meet it. */
  void runGuarded(Runnable task) {
    try {
      if (!closed) {
        task.run();
      }
    } catch (RuntimeException e) {
      LOGGER.error("the controller failed and starts over", e);
      close();
    }
  }

  boolean isClosed() {
    return closed;
  }

  void close() {
    if (!closed) {
      closed = true;
      if (session != null) {
        session.close();
      }
    }
  }

  static TidemarkException createClosedException() {
    return TidemarkException.of(ErrorCode.NOT_LEADER, "the controller has changed");
  }
}
