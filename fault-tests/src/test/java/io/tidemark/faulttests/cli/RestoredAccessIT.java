package io.tidemark.faulttests.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.archive.AccessRestore;
import io.tidemark.archive.ArchiveReader;
import io.tidemark.archive.ArchivedAccess;
import io.tidemark.archive.Manifest;
import io.tidemark.archive.store.ObjectStore;
import io.tidemark.archive.store.ObjectStores;
import io.tidemark.archive.store.S3Options;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.model.Grant;
import io.tidemark.protocol.model.Right;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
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
      restored.runCommand("cluster restore --allow-missing --reason fire --uri", uri).expectSuccess();
      assertThat(listGrants(restored)).containsExactly("auditor *");

      restored.runCommand("access revoke auditor read *").expectSuccess();
      restored.runCommand("log restore trial --reason audit --uri", uri).expectSuccess();
      assertThat(listGrants(restored)).isEmpty();
    }
  }

  @Test
  void omitsGrantsThatOverlapRevocationsButNotRollbacks(@TempDir Path directory) throws IOException {
    String uri = directory.toUri().toString();
    String options =
        "--tls --nodes 1 --racks 1 --set archive-roots=" + uri + " --base-port " + TestCluster.findBasePort();
    try (var original = new TestCluster(options); var stores = new ObjectStores(new S3Options("", "", "", ""))) {
      var reader = new ArchiveReader(stores.openStore(uri));
      for (String grant : List.of("former read orders.*", "kept read orders.*", "manual read orders.us")) {
        original.runCommand("access grant " + grant).expectSuccess();
      }
      for (String logName : List.of("orders.eu", "orders.us")) {
        original.runCommand("log create", logName, "--set", "archive-interval=100ms", "--set", "archive-uri=" + uri)
            .expectSuccess();
        ArchiveIT.waitUntil(() -> !reader.listManifests(logName).isEmpty());
      }
    }

    try (var restored = new TestCluster(options)) {
      restored.runCommand("log restore orders.eu --reason fire --uri", uri).expectSuccess();
      restored.runCommand("access revoke former read orders.eu").expectSuccess();
      assertThat(restored.runCommand("log restore orders.us --set max-bytes=900000GiB --reason fire --uri", uri)
          .exitStatus()).isNotZero();
      assertThat(listGrants(restored)).containsExactly("kept orders.eu");
      // The rollback has removed the same grant, at a lower offset.
      restored.runCommand("access grant manual read orders.us").expectSuccess();
      restored.runCommand("access revoke manual read orders.us").expectSuccess();

      restored.runCommand("cluster restore --reason fire --uri", uri).expectSuccess();
      assertThat(listGrants(restored)).containsExactly("kept orders.*", "kept orders.eu");
    }
  }

  /** Only the last upload verifies a grant in an archive of release 0.3.0, and that of "orders" shows none. */
  @Test
  void confirmationUndoesNoRevocationOrDeletionSinceTheRestore(@TempDir Path directory) throws IOException {
    String uri = directory.toUri().toString();
    String options =
        "--tls --nodes 1 --racks 1 --set archive-roots=" + uri + " --base-port " + TestCluster.findBasePort();
    try (var stores = new ObjectStores(new S3Options("", "", "", ""))) {
      var reader = new ArchiveReader(stores.openStore(uri));
      List<String> logNames = List.of("clicks", "clients", "trial:0", "orders");
      try (var original = new TestCluster(options)) {
        for (String words : List.of("clicks", "clients", "trial --partitions 1", "orders")) {
          original.runCommand("log create " + words, "--set", "archive-interval=100ms", "--set", "archive-uri=" + uri)
              .expectSuccess();
        }
        ArchiveIT.waitUntil(() -> logNames.stream().noneMatch(name -> reader.listManifests(name).isEmpty()));
      }
      List<Grant> grants = Stream.of("prefix c*", "manual clicks", "wider clicks", "narrower c*", "kept clicks",
          "kept trial", "replaced clients").map(text -> text.split(" "))
          .map(words -> new Grant(words[0], Right.READ, words[1])).toList();
      try (Stream<Path> paths = Files.walk(directory)) {
        for (Path path : paths
            .filter(path -> path.startsWith(directory.resolve("@access")) && Files.isRegularFile(path)).toList()) {
          Files.delete(path);
        }
      }
      for (int index = 0; index < logNames.size(); index++) {
        putUnversionedManifest(stores.openStore(uri), logNames.get(index), grants, index + 1);
      }
    }

    try (var restored = new TestCluster(options)) {
      restored.runCommand("cluster restore --reason fire --uri", uri).expectSuccess();
      assertThat(listGrants(restored)).isEmpty();
      for (String grant : List.of("manual read clicks", "wider read cl*", "narrower read clicks")) {
        restored.runCommand("access grant " + grant).expectSuccess();
        restored.runCommand("access revoke " + grant).expectSuccess();
      }
      restored.runCommand("log delete clients").expectSuccess();
      restored.runCommand("log create clients").expectSuccess();

      assertThat(restored.runCommand("log restore clients --confirm-rights --reason check --uri", uri).exitStatus())
          .isNotZero();
      assertThat(listGrants(restored)).isEmpty();
      restored.runCommand("log restore trial --confirm-rights --reason check --uri", uri).expectSuccess();
      assertThat(listGrants(restored)).containsExactly("kept trial");
      restored.runCommand("cluster restore --confirm-rights --reason check --uri", uri).expectSuccess();
      restored.runCommand("log restore clicks --confirm-rights --reason check --uri", uri).expectSuccess();
      assertThat(listGrants(restored)).containsExactly("kept clicks", "kept trial", "prefix c*");

      restored.runCommand("access revoke prefix read c*").expectSuccess();
      restored.runCommand("log restore clicks --confirm-rights --reason check --uri", uri).expectSuccess();
      restored.runCommand("cluster restore --confirm-rights --reason check --uri", uri).expectSuccess();
      assertThat(listGrants(restored)).containsExactly("kept clicks", "kept trial");
    }
  }

  /** Replaces the log's newest manifest by one as release 0.3.0 wrote it, whose rights have no version. */
  private static void putUnversionedManifest(ObjectStore store, String logName, List<Grant> grants,
      long timeMillis) {
    Manifest newest = new ArchiveReader(store).listManifests(logName).getFirst();
    var access = new ArchivedAccess(
        grants.stream().filter(grant -> Grant.matchesPattern(grant.logPattern(), Partitions.getLogName(logName)))
            .toList(),
        List.of(), List.of());
    new Manifest(newest.keys(), newest.descriptor(), newest.roots(), newest.floorOffset(), newest.snapshotIds(),
        timeMillis, access, false, Optional.empty())
        .putManifest(store, Manifest.listNames(store, newest.keys(), "").join().getLast().text())
        .join();
  }

  private static List<String> listGrants(TestCluster cluster) throws IOException {
    return cluster.runCommand("access list --json").expectObjects().stream()
        .map(grant -> grant.path("user").asString() + " " + grant.path("log_pattern").asString()).toList();
  }
}
