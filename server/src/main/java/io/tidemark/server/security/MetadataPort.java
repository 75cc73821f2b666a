package io.tidemark.server.security;

import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.server.runtime.Responder;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What the security layer needs from the metadata log. Every method may be called from any thread. */
public interface MetadataPort {
  /** How long a request waits for the metadata log before the node falls back on its own copy. */
  Duration BARRIER_TIMEOUT = Duration.ofMillis(500);
  /** Completes once the {@link AccessStore} has every record that is committed now; fails without a majority. */
  CompletableFuture<?> readCommittedRecords(Duration timeout);

  /** Completes once the record is committed and in the {@link AccessStore}. */
  CompletableFuture<?> appendAccessRecord(AccessRecord record);

  /** Returns the name of a log by the current catalog; empty if the log does not exist. */
  CompletableFuture<Optional<String>> findLogName(long logId);

  /** Returns the name of a log of which this node has a replica. */
  Optional<String> findReplicaName(long logId);

  /** Completes with the answer of this node's replica, which may be a {@link Failure}. */
  CompletableFuture<Response> queryReplica(long logId, Query query);

  /** Answers a request about the catalog. */
  void submitRequest(NodeRequest request, Responder responder);

  /** Answers a request for a log of which this node has no replica. */
  void explainMissingReplica(long logId, Responder responder);

  /** Returns the answer to a request whose future failed. */
  Failure describeError(Throwable error);

  /** Returns the newest format that every node of the cluster is known to read. */
  int getClusterFormat();

  /** Returns the cluster's UUID, or an empty string while the node has none. */
  String getClusterUuid();
}
