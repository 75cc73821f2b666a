package io.tidemark.protocol.record;

import io.tidemark.protocol.model.RecordFilter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Applies a {@link RecordFilter} to encoded records, without copying them. Not thread-safe. */
public final class RecordMatcher implements Predicate<RecordCursor> {
  private final byte @Nullable [] key;
  private final byte @Nullable [] keyPrefix;
  private final List<Map.Entry<byte[], byte[]>> headers = new ArrayList<>();
  private final int shardCount;
  private final BitSet shards = new BitSet();
  private final CRC32C checksum = new CRC32C();
  private final byte[] keyPart = new byte[256];

  public RecordMatcher(RecordFilter filter) {
    key = filter.key().orElse(null);
    keyPrefix = filter.keyPrefix().orElse(null);
    filter.headerValues()
        .forEach((name, value) -> headers.add(Map.entry(name.getBytes(StandardCharsets.UTF_8), value)));
    shardCount = filter.shardCount();
    filter.shardIndexes().forEach(shards::set);
  }

  @Override
  public boolean test(RecordCursor record) {
    if (key != null && !(record.getKeyLength() == key.length && record.hasKeyPrefix(key))
        || keyPrefix != null && !record.hasKeyPrefix(keyPrefix)) {
      return false;
    }
    for (Map.Entry<byte[], byte[]> header : headers) {
      if (!record.hasHeader(header.getKey(), header.getValue())) {
        return false;
      }
    }
    return shardCount == 0 || shards.get(computeShard(record));
  }

  /** Returns the unsigned CRC-32C of the record's key, or without a key its offset, modulo the number of shards. */
  public int computeShard(RecordCursor record) {
    if (record.getKeyLength() < 0) {
      return (int) (record.getOffset() % shardCount);
    }
    checksum.reset();
    for (int index = 0; index < record.getKeyLength(); index += keyPart.length) {
      int length = Math.min(keyPart.length, record.getKeyLength() - index);
      record.getBuffer().get(record.getKeyIndex() + index, keyPart, 0, length);
      checksum.update(keyPart, 0, length);
    }
    return (int) (checksum.getValue() % shardCount);
  }
}
