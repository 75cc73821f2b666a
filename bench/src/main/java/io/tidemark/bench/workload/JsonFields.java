package io.tidemark.bench.workload;

import io.tidemark.protocol.Names;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Reads typed, range-checked fields from one JSON object, and remembers which fields were never read. */
final class JsonFields {
  private static final double MAX_SECONDS = 7 * 86_400;

  private final JsonNode node;
  private final String path;
  private final Set<String> readNames = new HashSet<>();
  private final List<JsonFields> children = new ArrayList<>();

  JsonFields(JsonNode node, String path) {
    this.node = node;
    this.path = path;
    if (!node.isObject() && !node.isMissingNode()) {
      throw new IllegalArgumentException(
          (path.isEmpty() ? "the content" : path) + " must be a JSON object, but is " + describe(node));
    }
  }

  boolean has(String name) {
    return !get(name).isMissingNode();
  }

  boolean isNumber(String name) {
    return get(name).isNumber();
  }

  void require(String... names) {
    for (String name : names) {
      if (!has(name)) {
        throw new IllegalArgumentException(getPath(name) + " is required");
      }
    }
  }

  double getNumber(String name, double defaultValue, double minimum, double maximum) {
    JsonNode value = get(name);
    if (value.isMissingNode()) {
      return defaultValue;
    }
    if (!value.isNumber() || !(value.doubleValue() >= minimum && value.doubleValue() <= maximum)) {
      throw createException(name, "a number in [" + formatBound(minimum) + ", " + formatBound(maximum) + "]");
    }
    return value.doubleValue();
  }

  long getLong(String name, long defaultValue, long minimum, long maximum) {
    JsonNode value = get(name);
    if (value.isMissingNode()) {
      return defaultValue;
    }
    if (!value.canConvertToLong() || value.longValue() < minimum || value.longValue() > maximum) {
      throw createException(name, "an integer in [" + minimum + ", " + maximum + "]");
    }
    return value.longValue();
  }

  int getInt(String name, int defaultValue, int minimum, int maximum) {
    return (int) getLong(name, defaultValue, minimum, maximum);
  }

  /** Reads a time in seconds and returns it in nanoseconds. */
  long getNanos(String name, double defaultSeconds, double minimumSeconds) {
    return Math.round(getNumber(name, defaultSeconds, minimumSeconds, MAX_SECONDS) * 1e9);
  }

  boolean getBoolean(String name) {
    if (has(name) && !get(name).isBoolean()) {
      throw createException(name, "true or false");
    }
    return has(name) && get(name).booleanValue();
  }

  String getString(String name, String defaultValue) {
    if (has(name) && !get(name).isString()) {
      throw createException(name, "a string");
    }
    return has(name) ? get(name).stringValue().strip() : defaultValue;
  }

  <E extends Enum<E>> E getEnum(String name, E defaultValue) {
    String text = getString(name, defaultValue.name());
    List<E> constants = List.of(defaultValue.getDeclaringClass().getEnumConstants());
    return constants.stream().filter(constant -> constant.name().equalsIgnoreCase(text)).findFirst()
        .orElseThrow(() -> createException(name, "one of " + constants.toString().toLowerCase(Locale.ROOT)));
  }

  /** Returns the fields of a nested object, which may be absent. */
  JsonFields getObject(String name) {
    return addChild(get(name), getPath(name));
  }

  <T> List<T> getList(String name, Function<JsonFields, T> parser) {
    JsonNode array = get(name);
    if (has(name) && !array.isArray()) {
      throw createException(name, "an array");
    }
    return IntStream.range(0, array.size())
        .mapToObj(index -> parser.apply(addChild(array.get(index), getPath(name) + "[" + index + "]"))).toList();
  }

  /** Returns the paths of the fields, nested ones included, that no method was asked for. */
  Stream<String> findUnreadPaths() {
    return Stream.concat(node.propertyNames().stream().filter(name -> !readNames.contains(name)).map(this::getPath),
        children.stream().flatMap(JsonFields::findUnreadPaths));
  }

  IllegalArgumentException createException(String name, String expected) {
    return new IllegalArgumentException(getPath(name) + " must be " + expected + ", but is " + describe(get(name)));
  }

  private JsonNode get(String name) {
    readNames.add(name);
    return node.path(name);
  }

  private JsonFields addChild(JsonNode child, String childPath) {
    children.add(new JsonFields(child, childPath));
    return children.getLast();
  }

  private String getPath(String name) {
    return path.isEmpty() ? name : path + "." + name;
  }

  private static String describe(JsonNode value) {
    if (value.isMissingNode()) {
      return "absent";
    }
    return value.isString() ? Names.quote(value.stringValue())
        : value.isValueNode() ? value.toString() : "an " + value.getNodeType().name().toLowerCase(Locale.ROOT);
  }

  private static String formatBound(double bound) {
    return BigDecimal.valueOf(bound).stripTrailingZeros().toPlainString();
  }
}
