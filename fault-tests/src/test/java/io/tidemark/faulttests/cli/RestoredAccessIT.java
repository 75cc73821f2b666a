package io.tidemark.faulttests.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.archive.AccessRestore;
import io.tidemark.archive.ArchiveReader;
import io.tidemark.archive.Manifest;
import io.tidemark.archive.store.ObjectStores;
import io.tidemark.archive.store.S3Options;
import io.tidemark.protocol.model.Grant;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No restore undoes a revocation, in the original cluster or in its successor. */
@Tag("long")
class RestoredAccessIT {
  @Test
  void keepsRevocationsAcrossRestores(@TempDir Path directory) throws IOException {
    String uri = directory.toUri().toString();
    String options =
        "--tls --nodes 1 --racks 1 --set archive-roots=" + uri + " --base-port " + TestCluster.findBasePort();
    try (var original = new TestCluster(options); var stores = new ObjectStores(new S3Options("", "", "", ""))) {
      var reader = new ArchiveReader(stores.openStore(uri));
      original.runCommand("access grant former read clicks").expectSuccess();
      original.runCommand("access grant auditor read *").expectSuccess();
      for (String logName : List.of("clicks", "orders", "trial")) {
        original.runCommand("log create", logName, "--set", "archive-interval=100ms", "--set", "archive-uri=" + uri)
            .expectSuccess();
        ArchiveIT.waitUntil(() -> !reader.listManifests(logName).isEmpty());
      }
      original.runCommand("log delete trial").expectSuccess();
      original.runCommand("log restore trial --reason mistake --uri", uri).expectSuccess();
      assertThat(listGrants(original)).containsExactly("auditor *", "former clicks");
      original.runCommand("log delete trial").expectSuccess();

      original.runCommand("log update clicks --set archive-uri=").expectSuccess();
      original.runCommand("access revoke former read clicks").expectSuccess();
      ArchiveIT.waitUntil(() -> {
        List<Manifest> manifests =
            Stream.of("clicks", "orders").flatMap(name -> reader.listManifests(name).stream()).toList();
        return new AccessRestore(reader, "other", "other").selectAccess(manifests).current().grants().stream()
            .map(Grant::user).toList().equals(List.of("auditor"));
      });
    }

    try (var restored = new TestCluster(options)) {
      restored.runCommand("cluster restore --reason fire --uri", uri).expectSuccess();
      assertThat(listGrants(restored)).containsExactly("auditor *");

      restored.runCommand("access revoke auditor read *").expectSuccess();
      restored.runCommand("log restore trial --reason audit --uri", uri).expectSuccess();
      assertThat(listGrants(restored)).isEmpty();
    }
  }

  private static List<String> listGrants(TestCluster cluster) throws IOException {
    return cluster.runCommand("access list --json").expectObjects().stream()
        .map(grant -> grant.path("user").asString() + " " + grant.path("log_pattern").asString()).toList();
  }
}
