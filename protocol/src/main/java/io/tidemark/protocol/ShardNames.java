package io.tidemark.protocol;

import java.util.regex.Pattern;

/** Each shard of a consumer is a consumer with the name {@code NAME:INDEX}, which no other consumer can have. */
public final class ShardNames {
  private static final Pattern SUFFIX = Pattern.compile(":(0|[1-9]\\d{0,3})\\z");

  private ShardNames() {}

  public static String formatName(String consumerName, int shardIndex) {
    return consumerName + ":" + shardIndex;
  }

  /** Returns {@code name} without the index of a shard. */
  public static String getConsumerName(String name) {
    return name.indexOf(':') < 0 ? name : SUFFIX.matcher(name).replaceFirst("");
  }

  public static boolean isShard(String name) {
    return !getConsumerName(name).equals(name);
  }
}
