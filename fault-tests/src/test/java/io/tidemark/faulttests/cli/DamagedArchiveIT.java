package io.tidemark.faulttests.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the commands do with an archive that holds a drill, or lacks a partition. */
@Tag("long")
class DamagedArchiveIT {
  private static final byte[] RECORDS = (ArchiveIT.PADDING + "\n").repeat(300).getBytes(UTF_8);

  @Test
  void skipsAbandonedDrillAndHandlesOtherLogsDespiteMissingPartition(@TempDir Path root) throws IOException {
    Path directory = Files.createDirectory(root.resolve("archive"));
    String uri = directory.toUri().toString();
    String options = "--nodes 1 --racks 1 --set archive-roots=" + uri + " --base-port ";
    String settings = " --set archive-interval=100ms --set segment-bytes=64KiB --set snapshot-policy=position"
        + " --set archive-uri=" + uri;
    String clusterId;
    try (var original = new TestCluster(options + TestCluster.findBasePort())) {
      clusterId = original.getClient().getAdmin().describeCluster().clusterId();
      original.runCommand("log create clicks --partitions 2" + settings).expectSuccess();
      original.runCommand("log create orders" + settings).expectSuccess();
      original.runCommand(RECORDS, "append orders").expectSuccess();
      ArchiveIT
          .waitUntil(() -> listFiles(directory, "/manifests/").stream().map(Path::getParent).distinct().count() == 3);
      ArchiveIT.awaitArchive(original, "orders");
      assertThat(original.runCommand("archive verify clicks --json --uri", uri).expectObjects()).hasSize(2);
      assertThat(original.runCommand("archive read clicks --json --uri", uri).parseLines().getLast().path("message")
          .asString()).contains("--partition");
      original.runCommand("archive read clicks --partition 1 --uri", uri).expectSuccess();
      Path firstObject = listFiles(directory.resolve("orders"), "/entries/").getFirst();

      try (var drill = new TestCluster(options + TestCluster.findBasePort())) {
        drill.runCommand("log restore orders --reason drill --uri", uri).expectSuccess();
        ArchiveIT.waitUntil(
            () -> listFiles(directory, "/manifests/").stream().map(Path::getParent).distinct().count() == 4);
      }
      for (Path pin : listFiles(directory, "/restores/")) {
        Files.delete(pin);
      }
      original.runCommand("retention trim orders").expectSuccess();
      ArchiveIT.waitUntil(() -> !Files.exists(firstObject));

      assertThat(original.runCommand("archive verify orders --json --uri", uri).expectObjects())
          .extracting(row -> row.path("valid").asBoolean()).containsExactlyInAnyOrder(true, false);
    }
    Files.move(directory.resolve("clicks:1"), root.resolve("lost"));

    try (var restored = new TestCluster(options + TestCluster.findBasePort())) {
      for (String command : List.of("archive verify", "cluster restore --reason fire --instance " + clusterId)) {
        assertThat(restored.runCommand(command + " --json --uri", uri).expectError("CORRUPT_DATA").path("message")
            .asString()).contains("clicks:1");
      }
      assertThat(restored.getClient().getAdmin().getLostRanges("orders").ranges().getLast().fromOffset())
          .isEqualTo(300);
    }
  }

  /** Returns the objects whose path contains {@code infix}, in the order of their names. */
  private static List<Path> listFiles(Path directory, String infix) {
    File[] children = directory.toFile().listFiles(child -> !child.getName().startsWith("."));
    return Stream.of(children == null ? new File[0] : children).sorted()
        .flatMap(child -> child.isDirectory() ? listFiles(child.toPath(), infix).stream() : Stream.of(child.toPath()))
        .filter(path -> path.toString().contains(infix)).toList();
  }
}
