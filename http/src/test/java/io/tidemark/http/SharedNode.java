package io.tidemark.http;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
/** One node without TLS for all test classes. Each test uses a log of its own. */
final class SharedNode implements BeforeAllCallback {
  private static final AtomicInteger LOG_COUNT = new AtomicInteger();

  private Resources resources;

  private record Resources(Path directory, TestNode node, ApiClient api) implements AutoCloseable {
    @Override
    public void close() throws IOException {
      node.close();
      try (Stream<Path> paths = Files.walk(directory)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }

  @Override
  public void beforeAll(ExtensionContext context) {
    resources = context.getRoot().getStore(ExtensionContext.Namespace.GLOBAL).computeIfAbsent(Resources.class, _ -> {
      try {
        Path directory = Files.createTempDirectory("tidemark-http");
        var node =
            new TestNode(directory, Map.of("archive-roots", directory.resolve("archive").toUri().toString()), true);
        return new Resources(directory, node, node.createApiClient());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }, Resources.class);
  }

  TestNode getNode() {
    return resources.node();
  }

  ApiClient getApi() {
    return resources.api();
  }

  /** Creates a log, and returns its name. */
  String createLog() {
    String name = "log-" + LOG_COUNT.incrementAndGet();
    getApi().createLog(name);
    return name;
  }

  void createArchivedLog(String name) {
    getApi().send("POST", "logs", "{'log':'" + name + "','settings':{'max-bytes':'32MiB','archive-uri':'"
        + resources.directory().resolve("archive").toUri() + "'}}").assertSuccess();
  }
}
