package io.tidemark.protocol.model;

import io.tidemark.protocol.Checksums;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.codec.Codec;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Selects the records that meet all of its criteria. Start with {@link #ALL}. The arrays must not be modified.
 *
 * @param headerValues by name, a value that one header of that name must have
 * @param shardCount the number of key shards, or 0 if {@code shardIndexes} is no criterion
 * @param shardIndexes ascending
 */
public record RecordFilter(Optional<byte[]> key, Optional<byte[]> keyPrefix, Map<String, byte[]> headerValues,
    int shardCount, List<Integer> shardIndexes) {
  public static final RecordFilter ALL = new RecordFilter(Optional.empty(), Optional.empty(), Map.of(), 0, List.of());
  public static final int MAX_SHARD_COUNT = 1024;

  /** Each consumer's filter is part of its log's replicated state. */
  private static final int MAX_CRITERIA_BYTES = 2048;
  private static final int MAX_HEADER_COUNT = 16;

  /** Returns this filter for records with exactly this key. */
  public RecordFilter withKey(byte[] value) {
    return new RecordFilter(Optional.of(value.clone()), keyPrefix, headerValues, shardCount, shardIndexes)
        .requireValid();
  }

  /** Returns this filter for records whose key starts with {@code value}. */
  public RecordFilter withKeyPrefix(byte[] value) {
    return new RecordFilter(key, Optional.of(value.clone()), headerValues, shardCount, shardIndexes).requireValid();
  }

  /** Returns this filter for records that also have this header. */
  public RecordFilter withHeader(String name, byte[] value) {
    Map<String, byte[]> values = new TreeMap<>(headerValues);
    if (values.put(Names.requireEncodable("header name", name), value.clone()) != null) {
      throw new IllegalArgumentException("the filter names header " + Names.quote(name) + " twice");
    }
    return new RecordFilter(key, keyPrefix, values, shardCount, shardIndexes).requireValid();
  }

  /** Returns this filter for one of {@code count} shards, into which the CRC-32C of the key divides the records. */
  public RecordFilter withShard(int index, int count) {
    return withShards(List.of(index), count);
  }

  /** Like {@link #withShard}, for any of several shards. */
  public RecordFilter withShards(Collection<Integer> indexes, int count) {
    return new RecordFilter(key, keyPrefix, headerValues, count, List.copyOf(new TreeSet<>(indexes))).requireValid();
  }

  /** Returns this filter for each of {@code count} shards, or only itself if no consumer can have that many. */
  public Stream<RecordFilter> splitIntoShards(int count) {
    return count < 1 || count > MAX_SHARD_COUNT ? Stream.of(this)
        : IntStream.range(0, count)
            .mapToObj(index -> new RecordFilter(key, keyPrefix, headerValues, count, List.of(index)));
  }

  public boolean matchesAll() {
    return !hasContentCriteria() && shardCount == 0;
  }

  /** Returns this filter, or throws {@link IllegalArgumentException}. */
  public RecordFilter requireValid() {
    if (shardCount < 0 || shardCount > MAX_SHARD_COUNT || shardIndexes.size() > shardCount
        || shardIndexes.stream().anyMatch(index -> index < 0 || index >= shardCount)) {
      throw new IllegalArgumentException("shard " + Names.quote(shardIndexes.toString()) + " of " + shardCount
          + " is invalid: indexes count from 0, and there are 1 to " + MAX_SHARD_COUNT + " shards");
    }
    int sizeBytes = hasContentCriteria() ? encodeContentCriteria().length : 0;
    if (sizeBytes > MAX_CRITERIA_BYTES || headerValues.size() > MAX_HEADER_COUNT) {
      throw new IllegalArgumentException("a filter of " + sizeBytes + " bytes and " + headerValues.size()
          + " headers exceeds the limit of " + MAX_CRITERIA_BYTES + " bytes and " + MAX_HEADER_COUNT + " headers");
    }
    return this;
  }

  /**
   * Returns the snapshot kind for state of the matching records, so that no other filter's reader restores it. A
   * {@code kind} that has this filter's suffix is returned unchanged.
   */
  public String qualifySnapshotKind(String kind) {
    return kind.isEmpty() ? kind : unqualifySnapshotKind(kind) + formatKindSuffix();
  }

  /** Returns {@code kind} without the suffix that {@link #qualifySnapshotKind} adds. */
  public String unqualifySnapshotKind(String kind) {
    String suffix = formatKindSuffix();
    return kind.endsWith(suffix) ? kind.substring(0, kind.length() - suffix.length()) : kind;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RecordFilter filter && shardCount == filter.shardCount
        && shardIndexes.equals(filter.shardIndexes)
        && Arrays.equals(encodeContentCriteria(), filter.encodeContentCriteria());
  }

  @Override
  public int hashCode() {
    return Objects.hash(Arrays.hashCode(encodeContentCriteria()), shardCount, shardIndexes);
  }

  @Override
  public String toString() {
    List<String> criteria = new ArrayList<>();
    key.ifPresent(value -> criteria.add("key " + quoteBytes(value)));
    keyPrefix.ifPresent(value -> criteria.add("key prefix " + quoteBytes(value)));
    new TreeMap<>(headerValues)
        .forEach((name, value) -> criteria.add("header " + Names.quote(name) + "=" + quoteBytes(value)));
    shardIndexes.forEach(index -> criteria.add("shard " + index + "/" + shardCount));
    return String.join(", ", criteria);
  }

  private String formatKindSuffix() {
    return (hasContentCriteria()
        ? "." + HexFormat.of().formatHex(Checksums.createSha256().digest(encodeContentCriteria()), 0, Long.BYTES)
        : "") + shardIndexes.stream().map(index -> "." + index + "-of-" + shardCount).collect(Collectors.joining());
  }

  private boolean hasContentCriteria() {
    return key.isPresent() || keyPrefix.isPresent() || !headerValues.isEmpty();
  }

  private byte[] encodeContentCriteria() {
    return Codec.of(RecordFilter.class).encode(new RecordFilter(key, keyPrefix, headerValues, 0, List.of()));
  }

  private static String quoteBytes(byte[] value) {
    return Names.quote(new String(value, StandardCharsets.UTF_8));
  }
}
