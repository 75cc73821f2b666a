package io.tidemark.faulttests.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.bench.cluster.LocalNode;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A cluster with default node settings, each node on an ext4 file system in a sparse image. Mounting needs root. */
final class LoopMountedCluster {
  final RetentionCluster cluster;

  private final Path directory;
  private final List<Path> mountPoints = new ArrayList<>();

  LoopMountedCluster(Path directory) throws IOException {
    this.directory = directory;
    // 0 is the node's own default. A local cluster would set a share of the file system under the mount points.
    cluster = new RetentionCluster(directory.resolve("cluster"), Map.of("disk-capacity", "0"));
  }

  void startNodes(long diskBytes) throws IOException, InterruptedException {
    for (LocalNode node : cluster.getNodes()) {
      Path dataDirectory = node.getStatus().dataDirectory();
      Path formatted = Files.move(dataDirectory, directory.resolve("formatted-" + node.getNodeId()));
      Path image = directory.resolve("disk-" + node.getNodeId());
      try (RandomAccessFile file = new RandomAccessFile(image.toFile(), "rw")) {
        file.setLength(diskBytes);
      }
      // The image reads as zeros, so the journal and the inode tables need not be written.
      runCommand("mkfs.ext4", "-q", "-b", "4096", "-m", "0", "-E", "lazy_itable_init=1,lazy_journal_init=1", "-d",
          formatted.toString(), image.toString());
      runCommand("mount", "-o", "loop,noinit_itable", image.toString(),
          Files.createDirectory(dataDirectory).toString());
      mountPoints.add(dataDirectory);
    }
    cluster.startNodes();
  }

  /** Returns the file system of the first node. */
  FileStore getFileStore() throws IOException {
    return Files.getFileStore(mountPoints.getFirst());
  }

  void removeCluster() throws Exception {
    for (LocalNode node : cluster.getNodes()) {
      node.kill();
    }
    for (Path mountPoint : mountPoints) {
      // The threads of a killed process may still be closing its files.
      runCommand("umount", "--lazy", mountPoint.toString());
    }
    cluster.close();
  }

  private static void runCommand(String... command) throws IOException, InterruptedException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as("%s: %s", String.join(" ", command), output).isZero();
  }
}
