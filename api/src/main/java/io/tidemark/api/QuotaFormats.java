package io.tidemark.api;

import io.tidemark.protocol.Names;
import io.tidemark.protocol.Units;
import io.tidemark.protocol.model.Quota;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The limits of a quota as users write and read them. */
public final class QuotaFormats {
  public static final String UNLIMITED = "unlimited";

  private QuotaFormats() {}

  /** Parses bytes per second, such as {@code 10MiB}, or {@code unlimited}. */
  public static long parseRate(String text) {
    return parseLimit(text, Units::parseSize);
  }

  /** Parses a number of connections, or {@code unlimited}. */
  public static long parseCount(String text) {
    return parseLimit(text, TextArguments::parseNonNegative);
  }

  /** A limit that does not apply is null. */
  public static JsonObject convertQuota(Quota quota) {
    return new JsonObject().put("user", quota.user())
        .put("append_bytes_per_second", convertLimit(quota.appendBytesPerSecond()))
        .put("read_bytes_per_second", convertLimit(quota.readBytesPerSecond()))
        .put("connections", convertLimit(quota.connections()));
  }

  private static long parseLimit(String text, ToLongFunction<String> parser) {
    if (text.strip().equalsIgnoreCase(UNLIMITED)) {
      return Quota.UNLIMITED;
    }
    long limit = parser.applyAsLong(text);
    if (limit <= 0) {
      throw new IllegalArgumentException(Names.quote(text) + " is not a positive limit; give '" + UNLIMITED
          + "' to remove the limit, or revoke the user's grants to stop it");
    }
    return limit;
  }

  private static @Nullable Long convertLimit(long limit) {
    return limit == Quota.UNLIMITED ? null : limit;
  }
}
