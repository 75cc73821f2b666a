package io.tidemark.faulttests.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.tidemark.bench.cluster.ClusterOptions;
import io.tidemark.bench.cluster.DirectoryTrees;
import io.tidemark.bench.cluster.LocalCluster;
import io.tidemark.bench.cluster.LocalNode;
import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.storage.marker.FileMarkerStore;
import io.tidemark.storage.marker.NodeMarker;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

@ExtendWith(TestCluster.Resolver.class)
@Tag("long")
class NodeCommandsTest {
  private final TestCluster cluster;
  private final LocalNode runningNode;

  @TempDir
  Path directory;

  NodeCommandsTest(TestCluster cluster) {
    this.cluster = cluster;
    this.runningNode = cluster.getLocalCluster().getNode(1);
  }

  @Test
  void secondProcessOnADataDirectoryIsRefused() throws IOException {
    assertThat(expectIoError("server --config", runningNode.getConfigFile()))
        .contains(runningNode.getStatus().dataDirectory().toString(), "in use");
    assertThat(runningNode.getStatus().isRunning()).isTrue();
  }

  @Test
  void dataDirectoryIsFormattedOnceAndServesOnlyItsOwnNode() throws IOException {
    try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      int port = listener.getLocalPort();
      cluster.runCommand("format --config", writeConfig("first", 1, port)).expectSuccess();

      assertThat(expectIoError("format --config", writeConfig("first", 1, port))).contains("formatted once");
      assertThat(expectIoError("server --config", writeConfig("second", 1, port))).contains("first", "second");
      assertThat(expectIoError("server --config", writeConfig("first", 2, port))).contains("node 1", "node 2");
      assertThat(expectIoError("server --config", writeConfig("first", 1, port)))
          .contains("cannot listen on 127.0.0.1:" + port);
    }
  }

  @Test
  void formatNamesFormerPeersOfOnlyFounderUnlessClusterIsDeclaredNew() throws IOException {
    Path config = Files.writeString(directory.resolve("founder.properties"), """
        cluster-id=first
        node-id=1
        nodes=1@rack-a@127.0.0.1:7400
        data-directory=data
        marker-directory=markers
        """);
    Path dataDirectory = directory.resolve("data");
    var marker = new NodeMarker("uuid", dataDirectory.toString(), "127.0.0.1:7400",
        List.of(new NodeInfo(2, "rack-b", Address.parse("127.0.0.1:7410"))), List.of());
    new FileMarkerStore(Optional.of(directory.resolve("markers")), "first", 1).writePersistentMarker(() -> marker)
        .join();

    CommandResult result = cluster.runCommand("format --config", config);
    result.expectSuccess();
    assertThat(result.standardError()).contains("nodes [2]", "--new-cluster");
    assertThat(dataDirectory.resolve("logs")).isEmptyDirectory();

    DirectoryTrees.delete(dataDirectory);
    assertThat(cluster.runCommand("format --new-cluster --config", config).standardError()).isEmpty();
    assertThat(dataDirectory.resolve("logs")).isNotEmptyDirectory();
  }

  @Test
  void formatOfOnlyFounderWithoutMarkerRequiresNewCluster() throws IOException {
    Path config = Files.writeString(directory.resolve("founder.properties"), """
        cluster-id=first
        node-id=1
        nodes=1@rack-a@founder.invalid:7400
        data-directory=data
        marker-directory=markers
        """);

    CommandResult result = cluster.runCommand("format --config", config);

    assertThat(result.exitStatus()).isNotZero();
    assertThat(result.standardError()).contains("--new-cluster", "without formatting");
    assertThat(directory.resolve("data")).doesNotExist();
    cluster.runCommand("format --new-cluster --config", config).expectSuccess();
  }

  @Test
  void occupiedPortLeavesNoClusterBehind() throws IOException {
    Address address = runningNode.getStatus().address();

    assertThat(expectIoError("cluster start --base-port " + address.port() + " --directory", directory))
        .contains("cannot listen on " + address);
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void localNodesDivideTheFreeSpaceAndKeepDurabilityMarkersElsewhere() throws IOException {
    LocalCluster created = LocalCluster.create(directory,
        new ClusterOptions(2, 2, TestCluster.findBasePort(), Map.of("witness-directory", "witness")));

    assertThat(created.getNode(1).loadConfig().diskCapacityBytes())
        .isBetween(1L, Files.getFileStore(directory).getTotalSpace() / 2);
    assertThatIllegalArgumentException().isThrownBy(() -> created.start(TestCluster.TIMEOUT))
        .withMessageContaining("is under the cluster directory");
  }

  @Test
  void malformedFrameClosesOnlyItsConnection() throws IOException {
    Address address = runningNode.getStatus().address();
    try (var socket = new Socket(address.host(), address.port())) {
      socket.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
      socket.getOutputStream().write("GET / HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
      socket.getInputStream().readAllBytes();
    }

    assertThat(cluster.runCommand("log list --bootstrap", address).expectSuccess()).startsWith("LOG");
  }

  @Test
  void recycledPidIsNotARunningNode() throws IOException {
    Path pidFile = runningNode.getConfigFile().resolveSibling("node.pid");
    String pid = Files.readString(pidFile);
    try {
      Files.writeString(pidFile, Long.toString(ProcessHandle.current().pid()));

      assertThat(runningNode.getStatus().isRunning()).isFalse();
    } finally {
      Files.writeString(pidFile, pid);
    }
  }

  private String expectIoError(String words, Path path) throws IOException {
    return cluster.runCommand("--json " + words, path).expectError("IO_ERROR").get("message").asString();
  }

  private Path writeConfig(String clusterId, int nodeId, int port) throws IOException {
    return Files.writeString(directory.resolve("node.properties"), """
        cluster-id=%s
        node-id=%d
        nodes=%2$d@rack-1@127.0.0.1:%d
        data-directory=data
        witness-directory=witness
        """.formatted(clusterId, nodeId, port));
  }
}
