package io.tidemark.api;

import io.tidemark.protocol.Names;
import io.tidemark.protocol.model.RecordFilter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the arguments of a filter. Throws {@link IllegalArgumentException} for invalid text. */
public final class FilterArguments {
  private static final Pattern SHARD = Pattern.compile("(\\d{1,9})/([1-9]\\d{0,8})");

  private FilterArguments() {}

  /** Each header has the form {@code NAME=VALUE}, and the shard {@code INDEX/COUNT}. */
  public static RecordFilter parseFilter(Optional<String> key, Optional<String> keyPrefix, List<String> headers,
      Optional<String> shard) {
    RecordFilter filter =
        new RecordFilter(key.map(FilterArguments::encodeText), keyPrefix.map(FilterArguments::encodeText),
            Map.of(), 0, List.of()).requireValid();
    for (String header : headers) {
      int index = header.indexOf('=');
      if (index < 0) {
        throw new IllegalArgumentException("header " + Names.quote(header) + " does not have the form NAME=VALUE");
      }
      filter = filter.withHeader(header.substring(0, index), encodeText(header.substring(index + 1)));
    }
    if (shard.isEmpty()) {
      return filter;
    }
    Matcher matcher = SHARD.matcher(shard.get().strip());
    if (!matcher.matches()) {
      throw new IllegalArgumentException("shard " + Names.quote(shard.get()) + " is not INDEX/COUNT, such as 0/8");
    }
    return filter.withShard(Integer.parseInt(matcher.group(1)), Integer.parseInt(matcher.group(2)));
  }

  public static int parseShardCount(String text) {
    long count = TextArguments.parseNonNegative(text);
    if (count < 1 || count > RecordFilter.MAX_SHARD_COUNT) {
      throw new IllegalArgumentException("shards=" + count + " is outside [1, " + RecordFilter.MAX_SHARD_COUNT + "]");
    }
    return (int) count;
  }

  private static byte[] encodeText(String text) {
    if (text.contains("\uFFFD")) {
      throw new IllegalArgumentException("the filter value " + Names.quote(text) + " is not valid UTF-8 text");
    }
    return Names.requireEncodable("the filter value", text).getBytes(StandardCharsets.UTF_8);
  }
}
