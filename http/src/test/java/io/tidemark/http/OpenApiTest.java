package io.tidemark.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.http.routing.MediaTypes;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;
class OpenApiTest {
  @RegisterExtension
  static final SharedNode NODE = new SharedNode();

  private record Operation(String method, String path, Set<String> queryParameters, Set<String> bodyFields,
      Set<String> mediaTypes, boolean isPublic) {}

  @Test
  void describesExactlyTheRoutesWithTheirArguments() {
    List<Operation> described = new ArrayList<>();
    NODE.getApi().get("openapi.json").getJson().get("paths").forEachEntry((path, operations) -> operations
        .forEachEntry((method, operation) -> described.add(convertOperation(method, path, operation))));

    assertThat(described).containsExactlyInAnyOrderElementsOf(NODE.getNode().getListener().listApiRoutes().stream()
        .map(route -> new Operation(route.method(), route.path(), route.queryParameters(), route.bodyFields(),
            route.mediaTypes(), route.isPublic()))
        .toList());
  }

  @Test
  void everyPostNeedsAMediaTypeThatNoPageCanSendWithoutPreflight() {
    assertThat(NODE.getNode().getListener().listApiRoutes()).filteredOn(route -> route.method().equals("POST"))
        .isNotEmpty().allSatisfy(route -> assertThat(route.mediaTypes()).isNotEmpty()
            .isSubsetOf(MediaTypes.JSON, MediaTypes.JSON_LINES, MediaTypes.BYTES));
  }

  @Test
  void responseCheckFindsAnUndescribedKeyAndAWrongType() {
    JsonNode response = ApiClient.MAPPER.readTree("{\"ready\":1,\"node_id\":1,\"surplus\":1}");

    assertThat(ApiDescription.findMismatches(response, ApiDescription.ROOT.at("/components/schemas/Readiness")))
        .hasSize(2);
  }

  private static Operation convertOperation(String method, String path, JsonNode operation) {
    JsonNode content = operation.at("/requestBody/content");
    return new Operation(method.toUpperCase(Locale.ROOT), path,
        operation.path("parameters").valueStream().map(ApiDescription::resolveReference)
            .filter(parameter -> parameter.get("in").asString().equals("query"))
            .map(parameter -> parameter.get("name").asString()).collect(Collectors.toSet()),
        Set.copyOf(content.path(MediaTypes.JSON).at("/schema/properties").propertyNames()),
        Set.copyOf(content.propertyNames()), operation.has("security"));
  }
}
