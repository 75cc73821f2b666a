package io.tidemark.server.proxy;

import io.netty.buffer.ByteBuf;
import io.tidemark.client.internal.AsyncClient;
import io.tidemark.client.internal.BlockFetcher;
import io.tidemark.protocol.block.BlockPart;
import io.tidemark.protocol.block.BlockRange;
import io.tidemark.protocol.message.Failure;
import io.tidemark.server.proxy.Segment.Entry;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Fills the cache with consecutive parts of one log, and offers them to the peers. */
final class Upstream implements BlockFetcher.Listener {
  private final LogBlocks blocks;
  private final BlockFetcher fetcher;
  private final Consumer<Entry> onCached;
  private final Consumer<Failure> onFailure;
  /** From here to the fetcher's position, all parts are in memory. */
  private long fromPosition = Long.MAX_VALUE;
  private BooleanSupplier shouldYield = () -> false;

  Upstream(LogBlocks blocks, AsyncClient client, long offset, long leaderEpochId, long queueNanos,
      Consumer<Entry> onCached, Consumer<Failure> onFailure) {
    this.blocks = blocks;
    this.onCached = onCached;
    this.onFailure = onFailure;
    fetcher = new BlockFetcher(client, blocks.getLocation(), offset, leaderEpochId, queueNanos, this);
  }

  BlockFetcher getFetcher() {
    return fetcher;
  }

  /** Leaves most of the host's link to others while {@code condition} holds. */
  void yieldWhile(BooleanSupplier condition) {
    shouldYield = condition;
  }

  /** Returns what the peers may ask for, once the fetcher's position is known. */
  Optional<BlockRange> findRange() {
    long position = fetcher.getPosition();
    return position < 0
        ? Optional.empty()
        : Optional.of(
            new BlockRange(Math.min(fromPosition, position), position, Math.max(position, fetcher.getLimitPosition())));
  }

  void recordEviction(BlockPart part) {
    if (fromPosition < part.endPosition() && part.endPosition() <= fetcher.getPosition()) {
      fromPosition = part.endPosition();
    }
  }

  @Override
  public void onPart(BlockPart part, ByteBuf batches) {
    if (!part.isTrimmed()) {
      fromPosition = Math.min(fromPosition, part.fromPosition());
    }
    onCached.accept(blocks.addPart(part, batches));
  }

  @Override
  public void onEarlyPart(BlockPart part, ByteBuf batches) {
    blocks.getPeers().offerPart(part);
  }

  @Override
  public void onEndOffset(long endOffset) {
    blocks.recordEndOffset(endOffset);
  }

  @Override
  public boolean shouldYield() {
    return shouldYield.getAsBoolean();
  }

  @Override
  public boolean isConfirmed(BlockPart part) {
    return blocks.isConfirmed(part);
  }

  @Override
  public void onFailure(Failure failure) {
    onFailure.accept(failure);
  }
}
