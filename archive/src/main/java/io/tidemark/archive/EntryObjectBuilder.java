package io.tidemark.archive;

import io.netty.buffer.ByteBuf;
import io.tidemark.archive.store.ObjectStore;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.EntryHeader;
import io.tidemark.core.log.RaftSnapshot;
import io.tidemark.core.state.DataEntries;
import io.tidemark.protocol.model.ArchiveRange;
import io.tidemark.protocol.model.ArchiveRef;
import io.tidemark.protocol.record.ProducerHeader;
import io.tidemark.protocol.record.RecordBatches;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Assembles one object: an optional state checkpoint, blocks of entry frames, and the node that lists them. */
public final class EntryObjectBuilder {
  /** A block is the unit of reads and of the cache. */
  public static final int BLOCK_BYTES = 1 << 20;

  /** An object ends with the block that reaches this size. */
  public static final int OBJECT_BYTES = 8 << 20;

  private final long checkpointIndex;
  private final Optional<byte[]> checkpoint;
  private final List<byte[]> blocks = new ArrayList<>();
  private final List<ArchiveRange> ranges = new ArrayList<>();
  private int sizeBytes;

  /** The arguments are those of {@link IndexNode}. */
  public EntryObjectBuilder(long checkpointIndex, Optional<RaftSnapshot> checkpoint) {
    this.checkpointIndex = checkpointIndex;
    this.checkpoint = checkpoint.map(RaftSnapshot.CODEC::encode);
  }

  /** Copies consecutive entries into a new block. */
  public void addBlock(List<Entry> entries) {
    byte[] block = new byte[entries.stream().mapToInt(Entry::getSize).sum()];
    int position = 0;
    for (Entry entry : entries) {
      entry.frame().getBytes(0, block, position, entry.getSize());
      position += entry.getSize();
    }
    blocks.add(block);
    ranges.add(entries.stream().map(EntryObjectBuilder::describeEntry).reduce(ArchiveRange::concat).orElseThrow());
    sizeBytes += block.length;
  }

  public boolean isFull() {
    return sizeBytes >= OBJECT_BYTES;
  }

  /** Stores the object, which must have a block. */
  public CompletableFuture<ArchiveRef> putObject(ObjectStore store, String key) {
    List<byte[]> parts = new ArrayList<>(checkpoint.stream().toList());
    int position = checkpoint.map(bytes -> bytes.length).orElse(0);
    List<ArchiveRef> children = new ArrayList<>();
    for (byte[] block : blocks) {
      children.add(new ArchiveRef(0, SliceCache.describeSlice(key, position, block), ranges.get(children.size())));
      parts.add(block);
      position += block.length;
    }
    parts.add(IndexNode.CODEC.encode(
        new IndexNode(children, checkpointIndex, checkpoint.map(bytes -> SliceCache.describeSlice(key, 0, bytes)))));
    ArchiveRef object = new ArchiveRef(1, SliceCache.describeSlice(key, position, parts.getLast()),
        ranges.stream().reduce(ArchiveRange::concat).orElseThrow());
    return store.putObject(key, parts).thenApply(_ -> object);
  }

  static ArchiveRange describeEntry(Entry entry) {
    EntryHeader header = entry.header();
    long maxTimestamp = Long.MIN_VALUE;
    if (header.recordCount() > 0) {
      ByteBuf batches = DataEntries.retainBatches(entry, header.firstOffset());
      for (int start = 0; start < batches.writerIndex(); start += RecordBatches.getSize(batches, start)) {
        maxTimestamp = Math.max(maxTimestamp, ProducerHeader.readHeader(batches, start).maxTimestamp());
      }
      batches.release();
    }
    return new ArchiveRange(header.index(), header.index(), header.firstOffset(), header.getEndOffset(),
        header.timeMillis(), maxTimestamp);
  }
}
