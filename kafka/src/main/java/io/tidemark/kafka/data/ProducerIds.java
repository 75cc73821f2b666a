package io.tidemark.kafka.data;

import io.tidemark.core.session.ProducerTable;
import io.tidemark.kafka.access.Cluster;
import io.tidemark.kafka.access.Futures;
import io.tidemark.kafka.wire.KafkaError;
import io.tidemark.kafka.wire.Reply;
import io.tidemark.kafka.wire.Request;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Response;
import io.tidemark.server.shard.Shard;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Allocates producer ids that no node has used or will use. A block's number is the index of an entry that this node
 * committed in the metadata log; it opens a session there, because the answer is that index.
 */
public final class ProducerIds {
  private final Cluster cluster;
  /** These three belong to the cluster's event loop. */
  private long nextId;
  private long blockEndId;
  private @Nullable CompletableFuture<Response> pendingBlock;

  public ProducerIds(Cluster cluster) {
    this.cluster = cluster;
  }

  public CompletableFuture<Reply> handleInitProducerId(Request request) {
    if (request.readNullableString() != null) {
      return CompletableFuture.completedFuture(createReply(KafkaError.INVALID_REQUEST, -1));
    }
    return CompletableFuture.completedFuture(request).thenComposeAsync(_ -> allocateId(), cluster.getEventLoop());
  }

  private CompletableFuture<Reply> allocateId() {
    if (nextId < blockEndId) {
      return CompletableFuture.completedFuture(createReply(KafkaError.NONE, nextId++));
    }
    if (pendingBlock == null) {
      String actor = Shard.NODE_ACTOR_PREFIX + cluster.getConfig().nodeId();
      pendingBlock = Futures.chainResponse(cluster.resolveMetadataLog(), Response.LogLocation.class,
          location -> cluster.commitCommand(location, actor, new Command.OpenSession("")))
          .thenApplyAsync(this::storeBlock, cluster.getEventLoop());
    }
    return pendingBlock.thenCompose(response -> response instanceof Failure
        ? CompletableFuture.completedFuture(createReply(KafkaError.COORDINATOR_LOAD_IN_PROGRESS, -1))
        : allocateId());
  }

  private Response storeBlock(Response response) {
    pendingBlock = null;
    if (response instanceof Response.SessionOpened session) {
      nextId = session.sessionId() << ProducerTable.BLOCK_BITS;
      blockEndId = session.sessionId() + 1 << ProducerTable.BLOCK_BITS;
    }
    return response;
  }

  private static Reply createReply(KafkaError error, long producerId) {
    return output -> output.writeThrottleTime(0).writeError(error).writeLong(producerId)
        .writeShort(producerId < 0 ? -1 : 0);
  }
}
