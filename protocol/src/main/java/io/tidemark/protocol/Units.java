package io.tidemark.protocol;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses and prints sizes and durations with units, such as {@code 512MiB} and {@code 30s}. */
public final class Units {
  private static final Pattern QUANTITY = Pattern.compile("(\\d{1,19}(?:\\.\\d{1,9})?)\\s*([a-z]*)");
  private static final Map<String, Long> BYTES_PER_UNIT = Map.of("", 1L, "b", 1L,
      "kb", 1_000L, "mb", 1_000_000L, "gb", 1_000_000_000L, "tb", 1_000_000_000_000L,
      "kib", 1L << 10, "mib", 1L << 20, "gib", 1L << 30, "tib", 1L << 40);
  private static final Map<String, Long> MILLIS_PER_UNIT = Map.of(
      "ms", 1L, "s", 1_000L, "m", 60_000L, "min", 60_000L, "h", 3_600_000L, "d", 86_400_000L);
  private static final List<String> BINARY_UNITS = List.of("KiB", "MiB", "GiB", "TiB", "PiB", "EiB");

  private Units() {}

  /** Parses a size in bytes, or throws {@link IllegalArgumentException}. */
  public static long parseSize(String text) {
    return parseQuantity(text, BYTES_PER_UNIT, "a size such as 4096, 512MiB or 4TB");
  }

  /** Parses a duration, or throws {@link IllegalArgumentException}. */
  public static Duration parseDuration(String text) {
    return Duration.ofMillis(parseQuantity(text, MILLIS_PER_UNIT, "a duration such as 500ms, 30s, 5m or 2h"));
  }

  /** Prints a size with one decimal in the largest binary unit that fits. */
  public static String formatSize(long bytes) {
    if (bytes < 1024) {
      return bytes + " B";
    }
    int exponent = (Long.SIZE - 1 - Long.numberOfLeadingZeros(bytes)) / 10;
    return String.format(Locale.ROOT, "%.1f %s", bytes / Math.pow(1024, exponent), BINARY_UNITS.get(exponent - 1));
  }

  /** Prints a duration in its two most significant units. */
  public static String formatDuration(Duration duration) {
    if (duration.toDays() > 0) {
      return duration.toDays() + "d " + duration.toHoursPart() + "h";
    }
    if (duration.toHours() > 0) {
      return duration.toHours() + "h " + duration.toMinutesPart() + "m";
    }
    if (duration.toMinutes() > 0) {
      return duration.toMinutes() + "m " + duration.toSecondsPart() + "s";
    }
    return duration.toSeconds() > 0 ? duration.toSeconds() + "s" : duration.toMillis() + "ms";
  }

  private static long parseQuantity(String text, Map<String, Long> multipliers, String expected) {
    Matcher matcher = QUANTITY.matcher(text.strip().toLowerCase(Locale.ROOT));
    Long multiplier = matcher.matches() ? multipliers.get(matcher.group(2)) : null;
    if (multiplier == null) {
      throw new IllegalArgumentException(Names.quote(text) + " is not " + expected);
    }
    BigDecimal value = new BigDecimal(matcher.group(1)).multiply(BigDecimal.valueOf(multiplier));
    if (value.compareTo(BigDecimal.valueOf(Long.MAX_VALUE)) > 0) {
      throw new IllegalArgumentException(Names.quote(text) + " is too large; expected " + expected);
    }
    return value.longValue();
  }
}
