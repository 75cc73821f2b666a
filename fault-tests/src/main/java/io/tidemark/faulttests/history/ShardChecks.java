package io.tidemark.faulttests.history;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;

/** Checks the records of the one sharded consumer. {@link ConsumerChecks} checks each shard's checkpoints. */
record ShardChecks(History history, Observations observed, Report report) {
  private record Holder(String consumer, long epoch) {}

  void checkAll() {
    Map<Holder, Long> nextOffsets = new HashMap<>();
    history.streamEvents(Event.ConsumerOpen.class)
        .forEach(open -> nextOffsets.put(new Holder(open.consumer(), open.epoch()), open.checkpointOffset()));
    Set<Long> readOffsets = new HashSet<>();
    Map<String, Long> endOffsets = new HashMap<>();
    history.streamEvents(Event.Register.class).filter(register -> register.consumer().contains(":"))
        .forEach(register -> endOffsets.put(register.consumer(), register.offset()));
    List<Event.ShardRead> reads = history.listEvents(Event.ShardRead.class);
    for (Event.ShardRead read : reads) {
      Holder holder = new Holder(read.consumer(), read.epoch());
      checkRead(read, nextOffsets.getOrDefault(holder, Long.MAX_VALUE));
      nextOffsets.put(holder, read.endOffset());
      readOffsets.addAll(read.offsets());
      endOffsets.merge(read.consumer(), read.endOffset(), Math::max);
    }
    long endOffset = endOffsets.values().stream().mapToLong(Long::longValue).min().orElse(0);
    LongStream.range(observed.firstOffset, endOffset).forEach(offset -> report.require(readOffsets.contains(offset),
        Promise.SHARDS_ARE_COMPLETE, "all shards passed offset %d, but none received it", offset));
    report.addStatistic("records read by shards", readOffsets.size(), 0);
    report.addStatistic("shards opened",
        reads.stream().map(read -> new Holder(read.consumer(), read.epoch())).distinct().count(), 0);
  }

  private void checkRead(Event.ShardRead read, long startOffset) {
    long nextOffset = startOffset;
    for (int index = 0; index < read.offsets().size(); index++) {
      long offset = read.offsets().get(index);
      report.require(offset >= nextOffset && offset < read.endOffset(), Promise.SHARDS_ARE_COMPLETE,
          "%s received offset %d in epoch %d, expected one in [%d, %d)", read.consumer(), offset, read.epoch(),
          nextOffset, read.endOffset());
      report.require(read.digests().get(index).equals(observed.digestsByOffset.get(offset)), Promise.AGREEMENT,
          "%s received digest %d at offset %d, unlike the other readers", read.consumer(), read.digests().get(index),
          offset);
      nextOffset = offset + 1;
    }
  }
}
