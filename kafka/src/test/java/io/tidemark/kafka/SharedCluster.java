package io.tidemark.kafka;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.support.TypeBasedParameterResolver;

/** Supplies one single-node cluster to all test classes that stop no node. */
final class SharedCluster extends TypeBasedParameterResolver<TestCluster> {
  private record Resource(Path directory, TestCluster cluster) implements AutoCloseable {
    static Resource start() {
      try {
        Path directory = Files.createTempDirectory("tidemark-kafka");
        return new Resource(directory, new TestCluster(directory, 1));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public void close() throws IOException {
      cluster.close();
      try (Stream<Path> paths = Files.walk(directory)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }

  @Override
  public TestCluster resolveParameter(ParameterContext parameter, ExtensionContext context) {
    return context.getRoot().getStore(ExtensionContext.Namespace.GLOBAL)
        .computeIfAbsent(Resource.class, _ -> Resource.start(), Resource.class).cluster();
  }
}
