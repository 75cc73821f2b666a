package io.tidemark.server.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.tidemark.protocol.block.BlockPart;
import io.tidemark.transport.Network;
import io.tidemark.transport.netty.NettyNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The memory of a cache without a disk. It allocates ahead nothing, so it runs no task on its loop. */
class BlockCacheTest {
  private static final int CAPACITY_BYTES = 4 << 20;
  private static final int SEGMENT_BYTES = CAPACITY_BYTES / 16;

  private record UnusedFile() implements SpillFile {
    @Override
    public CompletableFuture<Void> writeBytes(long position, ByteBuf source) {
      throw new AssertionError("the cache has no disk");
    }

    @Override
    public CompletableFuture<Void> readBytes(long position, ByteBuf target) {
      throw new AssertionError("the cache has no disk");
    }

    @Override
    public void clear() {}
  }

  private final Network network = NettyNetwork.create("block-cache-test", 1);
  private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);
  private final BlockCache cache = new BlockCache(new BlockCache.Capacity(CAPACITY_BYTES, 0, Long.MAX_VALUE), allocator,
      new UnusedFile(), network.getEventLoops().getFirst(), _ -> {});
  private final CachedLog log = new CachedLog(_ -> {});
  private long partCount;

  @AfterEach
  void closeCache() {
    cache.close();
    network.close();
    assertThat(allocator.metric().usedDirectMemory()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {SEGMENT_BYTES / 64, SEGMENT_BYTES / 8})
  void pausedReaderWithOnePartOfEachSegmentKeepsNoMoreThanTheCapacity(int partBytes) {
    List<ByteBuf> queued = new ArrayList<>();

    for (int count = 0; count < 100; count++) {
      queued.add(cache.retainBatches(addPart(partBytes)));
      addPart(SEGMENT_BYTES - partBytes);
    }

    assertThat(allocator.metric().usedDirectMemory())
        .isLessThanOrEqualTo(CAPACITY_BYTES + SEGMENT_BYTES + 100L * partBytes);
    queued.forEach(ByteBuf::release);
  }

  @Test
  void dropsPartsAfterAMinuteUnlessAReaderNeedsThem() {
    addPart(SEGMENT_BYTES);
    addPart(SEGMENT_BYTES);
    log.setMinReaderOffset(1);

    for (long tick = 0; tick <= ReadProxy.countTicks(60); tick++) {
      assertThat(log.findByOffset(0)).isNotNull();
      cache.onTick(false);
    }

    assertThat(log.findByOffset(0)).isNull();
    assertThat(log.findByOffset(1)).isNotNull();
  }

  @Test
  void shrinksWhileTheHostsMemoryIsLowAndGrowsAfterwards() {
    int segmentBytes = 4 << 20;
    var large = new BlockCache(new BlockCache.Capacity(24L * segmentBytes, 0, Long.MAX_VALUE), allocator,
        new UnusedFile(), network.getEventLoops().getFirst(), _ -> {});
    ByteBuf batches = Unpooled.wrappedBuffer(new byte[segmentBytes]);
    for (long index = 0; index < 24; index++) {
      large.addPart(log, new BlockPart(index, index + 1, index, index + 1, 1, 1, false, 0), batches);
    }

    for (int tick = 0; tick < 10; tick++) {
      large.onTick(true);
    }

    assertThat(allocator.metric().usedDirectMemory()).isLessThanOrEqualTo(17L * segmentBytes);
    assertThat(log.findByOffset(23)).isNotNull();
    for (int tick = 0; tick < 10; tick++) {
      large.onTick(false);
    }
    assertThat(large.getLimitBytes()).isEqualTo(24L * segmentBytes);
    large.close();
  }

  private Segment.Entry addPart(int sizeBytes) {
    long index = partCount++;
    return cache.addPart(log, new BlockPart(index, index + 1, index, index + 1, 1, 1, false, 0),
        Unpooled.wrappedBuffer(new byte[sizeBytes]));
  }
}
