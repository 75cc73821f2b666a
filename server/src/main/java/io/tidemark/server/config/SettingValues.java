package io.tidemark.server.config;

import io.tidemark.protocol.Names;
import io.tidemark.protocol.Units;
import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.model.NodeInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
/** Parses the value of one node setting. Each method throws {@link IllegalArgumentException} for an invalid text. */
final class SettingValues {
  private static final Duration MAX_DURATION = Duration.ofDays(365);

  private SettingValues() {}

  static Optional<Duration> parseOptionalDuration(String text) {
    return text.equalsIgnoreCase("off") ? Optional.empty() : Optional.of(parseDuration(text));
  }

  static Optional<Address> parseOptionalAddress(String text) {
    return text.isEmpty() || text.equalsIgnoreCase("off") ? Optional.empty() : Optional.of(Address.parse(text));
  }

  static List<NodeInfo> parseNodes(String text) {
    Map<Integer, NodeInfo> nodesById = new TreeMap<>();
    Set<Address> addresses = new HashSet<>();
    for (String[] fields : splitEntries(text, "ID@RACK@HOST:PORT")) {
      var node = new NodeInfo(parseNodeId(fields[0]), Names.requireValidName("rack", fields[1]),
          Address.parse(fields[2]));
      if (nodesById.put(node.nodeId(), node) != null) {
        throw new IllegalArgumentException("node " + node.nodeId() + " is listed twice");
      }
      if (!addresses.add(node.address())) {
        throw new IllegalArgumentException("two nodes have the address " + node.address());
      }
    }
    return List.copyOf(nodesById.values());
  }

  static Map<Integer, Address> parsePeerAddresses(String text) {
    Map<Integer, Address> addresses = new HashMap<>();
    for (String[] fields : splitEntries(text, "ID@HOST:PORT")) {
      int nodeId = parseNodeId(fields[0]);
      if (addresses.put(nodeId, Address.parse(fields[1])) != null) {
        throw new IllegalArgumentException("node " + nodeId + " is listed twice");
      }
    }
    return Map.copyOf(addresses);
  }

  /** Splits a comma-separated list whose entries have as many {@code @}-separated fields as {@code form}. */
  static List<String[]> splitEntries(String text, String form) {
    List<String[]> entries = new ArrayList<>();
    for (String entry : text.split(",")) {
      if (entry.isBlank()) {
        continue;
      }
      String[] fields = entry.strip().split("\\s*@\\s*", -1);
      if (fields.length != form.split("@").length) {
        throw new IllegalArgumentException("entry " + Names.quote(entry.strip()) + " is not of the form " + form);
      }
      entries.add(fields);
    }
    return entries;
  }

  static int parseNodeId(String text) {
    return parseInteger(text, Integer.MAX_VALUE);
  }

  static int parseInteger(String text, int maximum) {
    long value = text.matches("\\d{1,18}") ? Long.parseLong(text) : 0;
    if (value < 1 || value > maximum) {
      throw new IllegalArgumentException(Names.quote(text) + " is not an integer in [1, " + maximum + "]");
    }
    return (int) value;
  }

  static long parseSize(String text, long minimum) {
    long bytes = Units.parseSize(text);
    if (bytes < minimum) {
      throw new IllegalArgumentException("expected at least " + Units.formatSize(minimum));
    }
    return bytes;
  }

  static Duration parseDuration(String text) {
    Duration duration = Units.parseDuration(text);
    if (duration.isZero() || duration.compareTo(MAX_DURATION) > 0) {
      throw new IllegalArgumentException("expected a duration from 1ms to " + MAX_DURATION.toDays() + "d");
    }
    return duration;
  }

  static <T extends Enum<T>> T parseMode(String text, T[] modes) {
    return Arrays.stream(modes).filter(mode -> mode.name().equalsIgnoreCase(text)).findAny()
        .orElseThrow(() -> new IllegalArgumentException(Names.quote(text) + " is not auto, always or off"));
  }

  static boolean parseBoolean(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "true" -> true;
      case "false" -> false;
      default -> throw new IllegalArgumentException("expected 'true' or 'false'");
    };
  }
}
