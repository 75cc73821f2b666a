package io.tidemark.http.routing;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.tidemark.api.TextArguments;
import io.tidemark.http.exchange.HttpFailure;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.Units;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The path variables, query parameters and body fields of a request, as text. Errors name the argument. */
public final class Arguments {
  private static final int MAX_BODY_BYTES = 64 << 10;
  /** A query parameter of every route whose path names a log. */
  private static final String PARTITION = "partition";

  private final Map<String, String> values = new HashMap<>();
  private final Map<String, Map<String, String>> objects = new HashMap<>();

  /** Data binding is initialized by the first request that has a body. */
  private static final class MapperHolder {
    /** Each token takes many times its size in a tree, so a larger body may have no more of them. */
    static final JsonMapper MAPPER = JsonMapper
        .builder(JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder().maxTokenCount(MAX_BODY_BYTES).build()).build())
        .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION).build();
  }

  Arguments(Route route, Map<String, String> pathVariables, Map<String, List<String>> query, InputStream body)
      throws IOException {
    values.putAll(pathVariables);
    query.forEach((name, texts) -> {
      if (!name.equals(PARTITION) || !pathVariables.containsKey("log")) {
        requireKnownName("query parameter", name, route.queryParameters());
      }
      if (texts.size() > 1) {
        throw new IllegalArgumentException("query parameter " + name + " is given " + texts.size() + " times");
      }
      values.put(name, texts.getFirst());
    });
    if (!route.bodyFields().isEmpty() && !route.defersBody()) {
      readFields(body, route.bodyFields(), MAX_BODY_BYTES);
    }
  }

  public <T> Optional<T> findValue(String name, Function<String, T> parser) {
    if (objects.containsKey(name)) {
      throw new IllegalArgumentException(name + " must be a string, number or boolean, not an object");
    }
    try {
      return Optional.ofNullable(values.get(name)).map(parser);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("invalid " + name + ": " + e.getMessage(), e);
    }
  }

  public <T> T requireValue(String name, Function<String, T> parser) {
    return findValue(name, parser).orElseThrow(() -> new IllegalArgumentException(name + " is required"));
  }

  public Optional<String> findText(String name) {
    return findValue(name, text -> text);
  }

  public Optional<Long> findNumber(String name) {
    return findValue(name, TextArguments::parseNonNegative);
  }

  public long requireNumber(String name) {
    return requireValue(name, TextArguments::parseNonNegative);
  }

  /** Returns the name of a log, or of the partition that the query selects. */
  public String requireLogName(String name) {
    String logName = requireValue(name, text -> Partitions.requireValidName("name", text));
    return findNumber(PARTITION).map(index -> Partitions.formatName(logName, index)).orElse(logName);
  }

  /** Returns the name of a session, consumer or snapshot kind. */
  public String requireName(String name) {
    return requireValue(name, text -> Names.requireValidName("name", text));
  }

  /** Returns false for an absent flag, and true for a query parameter without a value. */
  public boolean isSet(String name) {
    return findValue(name, text -> switch (text) {
      case "true", "" -> true;
      case "false" -> false;
      default -> throw new IllegalArgumentException(Names.quote(text) + " is neither true nor false");
    }).orElse(false);
  }

  /** Returns a field that is an object of scalars; empty if it is absent. */
  public Map<String, String> getObject(String name) {
    if (values.containsKey(name)) {
      throw new IllegalArgumentException(name + " must be an object, not " + Names.quote(values.get(name)));
    }
    return objects.getOrDefault(name, Map.of());
  }

  /** Adds the fields of a body that is one JSON object. A caller that allows more than 64 KiB meters the body. */
  public void readFields(InputStream body, Set<String> knownNames, int maxBodyBytes) throws IOException {
    byte[] bytes = body.readNBytes(maxBodyBytes + 1);
    if (bytes.length > maxBodyBytes) {
      throw new HttpFailure(HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE, ErrorCode.LIMIT_EXCEEDED.name(),
          "the body exceeds " + Units.formatSize(maxBodyBytes) + ", the limit of this operation");
    }
    JsonNode root = MapperHolder.MAPPER.readTree(JsonBodies.openReader(new ByteArrayInputStream(bytes)));
    if (!root.isObject() && !root.isMissingNode()) {
      throw new IllegalArgumentException("the body must be a JSON object with fields of " + new TreeSet<>(knownNames));
    }
    root.forEachEntry((name, node) -> {
      requireKnownName("field", name, knownNames);
      if (node.isObject()) {
        Map<String, String> object = new LinkedHashMap<>();
        node.forEachEntry((key, element) -> object.put(key, convertScalar(key, element)));
        objects.put(name, object);
      } else if (!node.isNull()) {
        values.put(name, convertScalar(name, node));
      }
    });
  }

  private static String convertScalar(String name, JsonNode node) {
    if (!node.isValueNode() || node.isNull()) {
      throw new IllegalArgumentException(Names.quote(name) + " must be a string, number or boolean");
    }
    return node.asString();
  }

  private static void requireKnownName(String role, String name, Set<String> knownNames) {
    if (!knownNames.contains(name)) {
      throw new IllegalArgumentException("unknown " + role + " " + Names.quote(name) + "; this operation takes "
          + (knownNames.isEmpty() ? "none" : String.join(", ", new TreeSet<>(knownNames))));
    }
  }
}
