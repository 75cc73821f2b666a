package io.tidemark.client;

import io.tidemark.protocol.Names;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.model.RecordFilter;

/**
 * What to register a consumer with. Start with one of the {@code from} methods.
 *
 * @param fromOffset the first checkpoint; negative for the floor or the end
 * @param evictable whether the log may evict the consumer to avoid refusing appends; otherwise only an operator can
 * @param snapshotKind the kind of snapshot that the consumer can restore from, or empty
 * @param owner whom to contact about the consumer, or empty
 */
public record ConsumerRegistration(String name, long fromOffset, boolean evictable, String snapshotKind, String owner,
    RecordFilter filter, int shardCount) {
  /** Describes a consumer of all records, without shards. */
  public ConsumerRegistration(String name, long fromOffset, boolean evictable, String snapshotKind, String owner) {
    this(name, fromOffset, evictable, snapshotKind, owner, RecordFilter.ALL, 0);
  }

  /** Validates the names. */
  public ConsumerRegistration {
    Arguments.requireConsumerName(name);
    Names.requireValidText("owner", owner);
    if (!snapshotKind.isEmpty()) {
      Arguments.requireSnapshotKind(snapshotKind);
    }
  }

  /** Returns a protected consumer whose checkpoint is {@code offset}. */
  public static ConsumerRegistration fromOffset(String name, long offset) {
    return new ConsumerRegistration(name, Arguments.requireOffset(offset), false, "", "");
  }

  /** Returns a protected consumer whose checkpoint is the floor. */
  public static ConsumerRegistration fromFloor(String name) {
    return new ConsumerRegistration(name, LogRequest.FROM_FLOOR, false, "", "");
  }

  /** Returns a protected consumer whose checkpoint is the end of the log. */
  public static ConsumerRegistration fromEnd(String name) {
    return new ConsumerRegistration(name, LogRequest.FROM_END, false, "", "");
  }

  /** Returns this registration with another {@code evictable}. */
  public ConsumerRegistration withEvictable(boolean value) {
    return new ConsumerRegistration(name, fromOffset, value, snapshotKind, owner, filter, shardCount);
  }

  /** Returns this registration with another {@code snapshotKind}. */
  public ConsumerRegistration withSnapshotKind(String value) {
    return new ConsumerRegistration(name, fromOffset, evictable, value, owner, filter, shardCount);
  }

  /** Returns this registration with another {@code owner}. */
  public ConsumerRegistration withOwner(String value) {
    return new ConsumerRegistration(name, fromOffset, evictable, snapshotKind, value, filter, shardCount);
  }

  /** Returns this registration for a consumer that reads only the matching records. */
  public ConsumerRegistration withFilter(RecordFilter value) {
    return new ConsumerRegistration(name, fromOffset, evictable, snapshotKind, owner, value.requireValid(), shardCount);
  }

  /** Returns this registration with key shards, which {@link TidemarkClient#joinConsumer} divides; 0 for none. */
  public ConsumerRegistration withShardCount(int value) {
    return new ConsumerRegistration(name, fromOffset, evictable, snapshotKind, owner, filter, value);
  }
}
