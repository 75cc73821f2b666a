package io.tidemark.core.session;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A superset, of bounded size, of the producer ids that have expired from one log. It is exact until it holds
 * {@link ProducerTable#MAX_EXPIRED_BLOCKS} blocks or {@link #MAX_GAP_COUNT} gaps.
 */
final class ExpiredProducers {
  private static final int MAX_GAP_COUNT = 4096;

  /** Ids below the highest expired one of their block that have not expired. Both bounds are included. */
  record Gap(long firstId, long lastId) {}

  private final NavigableMap<Long, Long> highestIdByBlock = new TreeMap<>();
  private final NavigableMap<Long, Gap> gapsByFirstId = new TreeMap<>();
  /** All ids of lower blocks count as expired. */
  private long lowestBlock;
  private long maxTimestamp;

  void restoreImage(ProducerTable.Image image) {
    image.highestExpiredIds().forEach(id -> highestIdByBlock.put(id >> ProducerTable.BLOCK_BITS, id));
    image.unexpiredIds().forEach(gap -> addGap(gap.firstId(), gap.lastId()));
    lowestBlock = image.lowestBlock();
    maxTimestamp = image.maxExpiredTimestamp();
  }

  ProducerTable.Image createImage(List<ProducerTable.Producer> producers) {
    return new ProducerTable.Image(producers, List.copyOf(highestIdByBlock.values()), lowestBlock,
        List.copyOf(gapsByFirstId.values()), maxTimestamp);
  }

  /** Returns the highest timestamp of a record of any expired producer, or 0 if that is unknown. */
  long getMaxTimestamp() {
    return maxTimestamp;
  }

  boolean containsId(long producerId) {
    long block = producerId >> ProducerTable.BLOCK_BITS;
    return block < lowestBlock
        || producerId <= highestIdByBlock.getOrDefault(block, -1L) && findGap(producerId) == null;
  }

  void addProducer(long producerId, long producerMaxTimestamp) {
    maxTimestamp = Math.max(maxTimestamp, producerMaxTimestamp);
    long block = producerId >> ProducerTable.BLOCK_BITS;
    long highestId = highestIdByBlock.getOrDefault(block, (block << ProducerTable.BLOCK_BITS) - 1);
    Gap gap = findGap(producerId);
    if (producerId > highestId) {
      highestIdByBlock.put(block, producerId);
      addGap(highestId + 1, producerId - 1);
    } else if (gap != null) {
      gapsByFirstId.remove(gap.firstId());
      addGap(gap.firstId(), producerId - 1);
      addGap(producerId + 1, gap.lastId());
    }
    if (highestIdByBlock.size() > ProducerTable.MAX_EXPIRED_BLOCKS) {
      lowestBlock = Math.max(lowestBlock, highestIdByBlock.pollFirstEntry().getKey() + 1);
    }
  }

  private @Nullable Gap findGap(long producerId) {
    Map.Entry<Long, Gap> entry = gapsByFirstId.floorEntry(producerId);
    return entry != null && producerId <= entry.getValue().lastId() ? entry.getValue() : null;
  }

  private void addGap(long firstId, long lastId) {
    if (firstId <= lastId) {
      gapsByFirstId.put(firstId, new Gap(firstId, lastId));
    }
    if (gapsByFirstId.size() > MAX_GAP_COUNT) {
      gapsByFirstId.pollFirstEntry();
    }
  }
}
