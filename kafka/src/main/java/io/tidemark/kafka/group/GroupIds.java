package io.tidemark.kafka.group;

import io.tidemark.protocol.Names;
import io.tidemark.protocol.Tokens;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Maps Kafka's group ids, which may be any text, to consumer names. An id that is a valid name is its own consumer's.
 * Any other becomes {@code kafka--} and the id, with each byte but letters, digits, '.' and '-' as '_' and two
 * hexadecimal digits. The rest of this package knows a group by its consumer's name.
 */
final class GroupIds {
  private static final String PREFIX = "kafka--";
  /** Not an escape sequence, so no other id has such a name. */
  private static final String HASH_MARKER = "__";
  private static final Pattern ESCAPED_CHARACTER = Pattern.compile("[^A-Za-z0-9.-]");
  private static final Pattern ESCAPE_SEQUENCE = Pattern.compile("_([0-9a-f]{2})");

  private GroupIds() {}

  /** Returns an invalid name only for the empty id. A name that would be too long holds the id's hash instead. */
  static String toConsumerName(String groupId) {
    if (groupId.isEmpty() || Names.isValidName(groupId)) {
      return groupId;
    }
    String name = PREFIX + ESCAPED_CHARACTER.matcher(groupId)
        .replaceAll(match -> HexFormat.of().withPrefix("_").formatHex(match.group().getBytes(StandardCharsets.UTF_8)));
    return Names.isValidName(name) ? name : PREFIX + HASH_MARKER + Tokens.computeHash(groupId);
  }

  /** Returns an id that {@link #toConsumerName} maps to {@code consumerName}. */
  static String toGroupId(String consumerName) {
    if (!consumerName.startsWith(PREFIX)) {
      return consumerName;
    }
    String groupId = URLDecoder.decode(
        ESCAPE_SEQUENCE.matcher(consumerName.substring(PREFIX.length())).replaceAll("%$1"), StandardCharsets.UTF_8);
    return toConsumerName(groupId).equals(consumerName) ? groupId : consumerName;
  }

  /** Returns why {@code groupId} cannot name a consumer, or null. */
  static @Nullable String validateGroupId(String groupId) {
    try {
      Names.requireValidName("group id", groupId);
      return null;
    } catch (IllegalArgumentException e) {
      return e.getMessage();
    }
  }
}
