package io.tidemark.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.http.routing.MediaTypes;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
/** The OpenAPI description, and a check of responses against the part of JSON Schema that it uses. */
final class ApiDescription {
  static final JsonNode ROOT = ApiClient.MAPPER.readTree(HttpListener.class.getResourceAsStream("openapi.json"));

  private ApiDescription() {}

  static JsonNode resolveReference(JsonNode node) {
    return node.has("$ref") ? ROOT.requiredAt(node.get("$ref").asString().substring(1)) : node;
  }

  static void checkResponse(HttpResponse<String> response) {
    String path = response.uri().getRawPath();
    ROOT.get("paths").forEachEntry((template, operations) -> {
      JsonNode responses = operations.path(response.request().method().toLowerCase(Locale.ROOT)).get("responses");
      if (responses != null && path.matches(template.replaceAll("\\{\\w+}", "[^/]+"))) {
        String status = Integer.toString(response.statusCode());
        String mediaType = response.headers().firstValue("content-type").orElseThrow().split(";")[0];
        JsonNode schema = resolveReference(
            responses.required(response.statusCode() < 400 || responses.has(status) ? status : "default"))
            .required("content").required(mediaType).required("schema");
        if (mediaType.endsWith("json")) {
          Stream<String> documents =
              mediaType.equals(MediaTypes.JSON) ? Stream.of(response.body()) : response.body().lines();
          documents.forEach(line -> assertThat(findMismatches(ApiClient.MAPPER.readTree(line), schema))
              .as("the differences between openapi.json and the response of %s: %s", template, line).isEmpty());
        }
      }
    });
  }

  /** Stricter than JSON Schema: a key that is not described is a mismatch. */
  static List<String> findMismatches(JsonNode value, JsonNode reference) {
    JsonNode schema = resolveReference(reference);
    JsonNode choices = schema.has("oneOf") ? schema.get("oneOf") : schema.get("anyOf");
    if (choices != null) {
      return choices.valueStream().map(choice -> findMismatches(value, choice))
          .min(Comparator.comparingInt(List::size)).orElseThrow();
    }
    JsonNode type = schema.has("allOf") ? ApiClient.MAPPER.valueToTree("object") : schema.required("type");
    String actualType = value.isIntegralNumber() ? "integer" : value.getNodeType().name().toLowerCase(Locale.ROOT);
    if (!type.toString().contains('"' + actualType + '"')
        || schema.has("enum") && schema.get("enum").valueStream().noneMatch(value::equals)) {
      return List.of(value + " does not match " + schema);
    }
    List<String> mismatches = new ArrayList<>();
    if (value.isArray()) {
      value.forEach(element -> mismatches.addAll(findMismatches(element, schema.required("items"))));
    } else if (schema.has("properties") || schema.has("allOf")) {
      value.forEachEntry((key, element) -> mismatches.addAll(findProperty(schema, key)
          .map(property -> findMismatches(element, property)).orElse(List.of("key " + key + " is not described"))));
    }
    return mismatches;
  }

  private static Optional<JsonNode> findProperty(JsonNode schema, String key) {
    return schema.path("properties").optional(key).or(() -> schema.path("allOf").valueStream()
        .flatMap(part -> findProperty(resolveReference(part), key).stream()).findFirst());
  }
}
