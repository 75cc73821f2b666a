package io.tidemark.http.routing;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * One operation. A request with an argument or a media type that is not listed here is refused, so that a misspelled
 * {@code dry_run} changes nothing.
 *
 * @param path a template in which {@code {name}} stands for one segment
 * @param bodyFields the fields of a body that is one JSON object
 * @param mediaTypes the accepted types of the body; empty if there is no body
 * @param defersBody whether the handler reads the fields, with {@link Arguments#readFields}
 * @param isPublic whether the route is served without authentication
 */
public record Route(String method, String path, Set<String> queryParameters, Set<String> bodyFields,
    Set<String> mediaTypes, boolean defersBody, boolean isPublic, Handler handler) {

  /** Answers a request, or throws. */
  @FunctionalInterface
  public interface Handler {
    void handleCall(Call call) throws IOException;
  }

  /** Creates a route without arguments from text such as {@code GET /api/v1/logs}. */
  public static Route of(String methodAndPath, Handler handler) {
    String[] parts = methodAndPath.split(" ", 2);
    return new Route(parts[0], parts[1], Set.of(), Set.of(), Set.of(), false, false, handler);
  }

  public Route withQuery(String... names) {
    return new Route(method, path, Set.of(names), bodyFields, mediaTypes, defersBody, isPublic, handler);
  }

  public Route withFields(String... names) {
    return new Route(method, path, queryParameters, Set.of(names), Set.of(MediaTypes.JSON), defersBody, isPublic,
        handler);
  }

  public Route withDeferredBody() {
    return new Route(method, path, queryParameters, bodyFields, mediaTypes, true, isPublic, handler);
  }

  /** Returns a route whose handler reads the body itself. */
  public Route withStream(String... types) {
    return new Route(method, path, queryParameters, bodyFields, Set.of(types), defersBody, isPublic, handler);
  }

  public Route withHandler(Handler newHandler) {
    return new Route(method, path, queryParameters, bodyFields, mediaTypes, defersBody, isPublic, newHandler);
  }

  public Route withoutAuthentication() {
    return new Route(method, path, queryParameters, bodyFields, mediaTypes, defersBody, true, handler);
  }

  /** Returns the values of the template's variables if {@code segments} matches it. */
  Optional<Map<String, String>> matchPath(List<String> segments) {
    String[] template = path.split("/", -1);
    if (template.length != segments.size()) {
      return Optional.empty();
    }
    Map<String, String> variables = new HashMap<>();
    for (int index = 0; index < template.length; index++) {
      if (template[index].startsWith("{")) {
        variables.put(template[index].substring(1, template[index].length() - 1), segments.get(index));
      } else if (!template[index].equals(segments.get(index))) {
        return Optional.empty();
      }
    }
    return Optional.of(variables);
  }
}
