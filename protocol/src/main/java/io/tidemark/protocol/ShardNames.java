package io.tidemark.protocol;

import java.util.regex.Pattern;

/** Each shard of a consumer is a consumer with the name {@code NAME:INDEX}, which no other consumer can have. */
public final class ShardNames {
  /** The most shards, over all partitions, that the instances of one consumer divide. */
  public static final int MAX_JOINED_COUNT = 16_384;

  private static final Pattern SUFFIX = Pattern.compile(":(0|[1-9]\\d{0,3})\\z");

  private ShardNames() {}

  public static String formatName(String consumerName, int shardIndex) {
    return consumerName + ":" + shardIndex;
  }

  /** Returns {@code name} without the index of a shard. */
  public static String getConsumerName(String name) {
    return name.indexOf(':') < 0 ? name : SUFFIX.matcher(name).replaceFirst("");
  }

  /** Returns the {@code name} of a consumer or a shard, or throws {@link IllegalArgumentException}. */
  public static String requireValidName(String role, String name) {
    Names.requireValidName(role, getConsumerName(name));
    return name;
  }

  public static boolean isShard(String name) {
    return !getConsumerName(name).equals(name);
  }
}
