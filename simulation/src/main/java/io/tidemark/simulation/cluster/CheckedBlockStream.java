package io.tidemark.simulation.cluster;

import io.netty.buffer.ByteBuf;
import io.tidemark.client.internal.BlockStream;
import io.tidemark.protocol.block.BlockPart;
import io.tidemark.protocol.block.Blocks;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.StreamControl.FetchBlocks;
import io.tidemark.protocol.record.RecordBatches;
import io.tidemark.simulation.invariant.InvariantViolation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Requests for blocks to one node. It checks that the parts of each cover its range, and form a chain of offsets. */
public final class CheckedBlockStream implements BlockStream.Listener {
  /** One request, and its answers so far. */
  public static final class Fetch {
    public final List<BlockPart> parts = new ArrayList<>();
    /** Completes with null after the last part, or with the refusal. */
    public final CompletableFuture<@Nullable Failure> result = new CompletableFuture<>();
    private final FetchBlocks request;

    private Fetch(FetchBlocks request) {
      this.request = request;
    }
  }

  private final SimulatedClient client;
  private final CompletableFuture<ReadResponse.Subscribed> opened = new CompletableFuture<>();
  private final Map<Long, Fetch> fetches = new HashMap<>();
  private @Nullable BlockStream stream;

  public CheckedBlockStream(SimulatedClient client, SimulatedNode node, long logId, String consumerName) {
    this.client = client;
    runOnClient(() -> stream = client.getAsyncClient().openBlockStream(node.getInfo().address(),
        new LogRequest.Subscribe(logId, LogRequest.FROM_END, false, consumerName, 0), this));
  }

  public CompletableFuture<ReadResponse.Subscribed> getOpened() {
    return opened;
  }

  /** Sends the request once the stream is open. */
  public Fetch fetchBlocks(long fromPosition, long endPosition, long fromOffset) {
    var fetch = new Fetch(new FetchBlocks(fetches.size(), fromPosition, endPosition, fromOffset));
    fetches.put(fetch.request.fetchId(), fetch);
    var _ = opened.thenRun(() -> runOnClient(() -> Objects.requireNonNull(stream).fetchBlocks(fetch.request)));
    return fetch;
  }

  public void cancelFetch(Fetch fetch) {
    runOnClient(() -> Objects.requireNonNull(stream).cancelFetch(fetch.request.fetchId()));
  }

  @Override
  public void onOpened(ReadResponse.Subscribed subscribed) {
    opened.complete(subscribed);
  }

  @Override
  public void onPart(ReadResponse.BlockData data, ByteBuf batches) {
    Fetch fetch = Objects.requireNonNull(fetches.get(data.fetchId()));
    BlockPart part = data.part();
    BlockPart previous = fetch.parts.isEmpty() ? null : fetch.parts.getLast();
    boolean isAtOffset = fetch.request.fromPosition() == FetchBlocks.AT_OFFSET;
    long endPosition = isAtOffset ? Blocks.findEndPosition(part.fromPosition()) : fetch.request.endPosition();
    long offset = part.firstOffset();
    for (int index = batches.readerIndex(); index < batches.writerIndex()
        && RecordBatches.getBaseOffset(batches, index) == offset; index += RecordBatches.getSize(batches, index)) {
      offset = RecordBatches.getEndOffset(batches, index);
    }
    boolean continuesRequest = previous == null
        ? isAtOffset || part.fromPosition() == fetch.request.fromPosition()
        : part.fromPosition() == previous.endPosition()
            && (part.isTrimmed() || part.follows(previous.endOffset(), previous.leaderEpochId()));
    if (fetch.result.isDone() || !continuesRequest || offset != part.endOffset()
        || part.endPosition() <= part.fromPosition()
        || part.endPosition() > Math.min(endPosition, Blocks.findEndPosition(part.fromPosition()))
        || part.isTrimmed() && part.firstOffset() > fetch.request.fromOffset()) {
      throw new InvariantViolation("BlocksCoverTheirRange",
          fetch.request + " got " + part + " with batches up to offset " + offset + " after " + previous, null);
    }
    fetch.parts.add(part);
    if (part.endPosition() == endPosition) {
      fetch.result.complete(null);
    }
  }

  @Override
  public void onRefused(ReadResponse.FetchRefused refusal) {
    Objects.requireNonNull(fetches.get(refusal.fetchId())).result.complete(refusal.failure());
  }

  @Override
  public void onFailure(Failure failure) {
    fetches.values().forEach(fetch -> fetch.result.complete(failure));
  }

  private void runOnClient(Runnable task) {
    client.getAsyncClient().getEventLoop().execute(task);
  }
}
