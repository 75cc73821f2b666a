package io.tidemark.server.repair;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.core.log.RaftSnapshot;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.server.service.ReplicaContext;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;

/** Fetches a state checkpoint from one peer, in as many parts as its size needs. */
final class CheckpointFetch {
  private static final int PART_BYTES = 16 << 20;
  private static final int MAX_UNDIVIDED_BYTES = Limits.MAX_FRAME_BYTES - (1 << 10);

  private final ReplicaContext context;
  private final NodeInfo peer;
  private final long index;
  private final Duration timeout;
  private final BiConsumer<Response, ByteBuf> onDone;
  private final ByteBuf encoded = Unpooled.buffer();

  /** {@code timeout} is that of each part. {@code onDone} gets the last response and all bytes. */
  CheckpointFetch(ReplicaContext context, NodeInfo peer, long index, Duration timeout,
      BiConsumer<Response, ByteBuf> onDone) {
    this.context = context;
    this.peer = peer;
    this.index = index;
    this.timeout = timeout;
    this.onDone = onDone;
  }

  /** Returns the payload of the answer to {@code request}; empty if the request cannot be served. */
  static List<ByteBuf> slicePart(RaftSnapshot checkpoint, ReplicaRequest.FetchRaftSnapshot request) {
    byte[] bytes = RaftSnapshot.CODEC.encode(checkpoint);
    int length =
        request.maxBytes() == 0 ? bytes.length : Math.min(request.maxBytes(), bytes.length - request.position());
    return request.position() < 0 || length <= 0
        || length > Math.min(MAX_UNDIVIDED_BYTES, bytes.length - request.position())
            ? List.of()
            : List.of(Unpooled.copiedBuffer(bytes, request.position(), length));
  }

  void fetchNextPart() {
    var request =
        new ReplicaRequest.FetchRaftSnapshot(context.descriptor().logId(), index, encoded.writerIndex(), PART_BYTES);
    context.client().callNode(peer, request, List.of(), timeout, (response, payload) -> {
      encoded.writeBytes(payload, payload.readerIndex(), payload.readableBytes());
      // The encoding of a record begins with the size of its remainder.
      if (response instanceof Response.Done && payload.readableBytes() == PART_BYTES
          && encoded.writerIndex() - Integer.BYTES < encoded.getInt(0)) {
        fetchNextPart();
        return;
      }
      try {
        onDone.accept(response, encoded);
      } finally {
        encoded.release();
      }
    });
  }
}
