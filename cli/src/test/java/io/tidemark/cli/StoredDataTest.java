package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.tidemark.cli.command.Output;
import io.tidemark.client.AppendSession;
import io.tidemark.client.TidemarkClient;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.process.NodeProcess;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Opens the data directories that releases have written; see {@code src/test/stored-data/create-fixture}. */
class StoredDataTest {
  /** A link to the unpacked archive. The fixtures' {@code archive-uri} names it through the working directory. */
  private static final Path ARCHIVE_LINK = Path.of("target/fixture-archive");

  /**
   * The lag grows with the clock and with the new term's entries. An unpacked directory has no witness, so it counts as
   * restored, which suspends Kafka commits and begins a new epoch of position tokens.
   */
  private static final List<String> CHANGING_FIELDS =
      List.of("lag_millis", "lag_bytes", "kafka_suspension", "awaits_resume", "position_token");

  @TempDir
  Path directory;

  static List<Path> listFixtures() throws IOException {
    return listFiles(Path.of("src/test/stored-data"), ".tar.gz");
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void servesEverythingThatAnEarlierReleaseStored(Path fixture) throws IOException {
    NodeConfig config = unpackFixture(fixture);
    try (NodeProcess _ = NodeProcess.start(config);
        TidemarkClient client = TidemarkClient.connect(config.listenAddress().toString())) {
      assertRecordedOutputs(config);
      assertThat(runCommand(config, "read recent")).singleElement()
          .satisfies(record -> assertThat(record.get("value").asString()).isEqualTo("only-in-write-ahead-log"));
      long snapshotId = client.getSnapshots().listSnapshots("orders").getFirst().snapshotId();
      assertThat(directory.resolve("snapshot"))
          .hasBinaryContent(client.getSnapshots().fetchSnapshot("orders", snapshotId));
      try (AppendSession session = client.openSession("orders", "checkout")) {
        assertThat(session.getLastNumber()).isEqualTo(1);
        assertThat(session.append(2, null, "third".getBytes(UTF_8)).join()).isEqualTo(602);
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void rebuildsCatalogAndGrantsFromTheStoredMetadataLog(Path fixture) throws IOException {
    NodeConfig config = unpackFixture(fixture);
    Files.delete(config.dataDirectory().resolve("catalog"));
    Files.delete(config.dataDirectory().resolve("access"));
    Path namesFile = directory.resolve("expected/log-names");
    List<String> logNames = Files.exists(namesFile) ? Files.readAllLines(namesFile) : List.of("orders", "recent");

    try (NodeProcess _ = NodeProcess.start(config)) {
      assertThat(runCommand(config, "log list")).extracting(log -> log.get("log").asString())
          .containsExactlyInAnyOrderElementsOf(logNames);
      assertRecordedOutputs(config);
    }
  }

  @Test
  void continuesTheRestoredArchiveOfFormat3() throws IOException {
    NodeConfig config = unpackFixture(Path.of("src/test/stored-data/0.3.0.tar.gz"));
    try (NodeProcess _ = NodeProcess.start(config);
        TidemarkClient client = TidemarkClient.connect(config.listenAddress().toString());
        AppendSession session = client.openSession("invoices", "billing")) {
      assertThat(session.append(null, "after-upgrade".getBytes(UTF_8)).join()).isEqualTo(250);
      long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(60);
      while (runCommand(config, "log status invoices").getFirst().get("archived_offset").asLong() < 251) {
        assertThat(deadlineNanos - System.nanoTime()).as("the time left for the upload").isPositive();
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(50));
      }

      assertThat(runCommand(config, "read invoices --from 0")).hasSize(251);
      String storedToken = parseLines(Files.readString(directory.resolve("expected/restored-records.jsonl"))).getLast()
          .get("position_token").asString();
      assertThat(runCommand(config, "read invoices --from 250 --position-token " + storedToken)).hasSize(1);
    }
  }

  @Test
  void refusesANewerFormatWithoutChangingAnyFile() throws IOException {
    NodeConfig config = unpackFixture(listFixtures().getFirst());
    Path identityFile = config.dataDirectory().resolve("identity");
    ByteBuffer identity = ByteBuffer.wrap(Files.readAllBytes(identityFile)).putInt(8, 1000);
    var checksum = new CRC32C();
    checksum.update(identity.array(), 4, 12 + identity.getInt(12));
    Files.write(identityFile, identity.putInt(0, (int) checksum.getValue()).array());
    Map<Path, ByteBuffer> contents = readFiles(config.dataDirectory());

    assertThatIOException().isThrownBy(() -> NodeProcess.start(config).close())
        .withMessageContainingAll("format version 1000", "run the release that wrote it");
    assertThat(readFiles(config.dataDirectory())).isEqualTo(contents);
  }

  private NodeConfig unpackFixture(Path fixture) throws IOException {
    Process tar = new ProcessBuilder("tar", "-xzf", fixture.toString(), "-C", directory.toString()).inheritIO().start();
    assertThat(tar.onExit().join().exitValue()).isZero();
    Files.deleteIfExists(ARCHIVE_LINK);
    Files.createSymbolicLink(ARCHIVE_LINK, directory.resolve("fixture-archive"));
    try (var socket = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
      return NodeConfig.parse(Map.of("cluster-id", "fixture", "node-id", "1", "disk-capacity", "64MiB",
          "nodes", "1@rack-a@127.0.0.1:" + socket.getLocalPort(),
          "archive-roots", "file:///proc/self/cwd/" + ARCHIVE_LINK,
          "data-directory", directory.resolve("data").toString(),
          "witness-directory", directory.resolve("witness").toString()));
    }
  }

  private void assertRecordedOutputs(NodeConfig config) throws IOException {
    for (Path commandFile : listFiles(directory.resolve("expected"), ".command")) {
      String command = Files.readString(commandFile).strip();
      List<JsonNode> expected =
          parseLines(Files.readString(Path.of(commandFile.toString().replace(".command", ".jsonl"))));
      List<JsonNode> actual = runCommand(config, command);
      assertThat(actual).as(command).isNotEmpty().hasSameSizeAs(expected);
      for (int index = 0; index < expected.size(); index++) {
        assertContainsFields(command + ", line " + index, actual.get(index), expected.get(index));
      }
    }
  }

  /** A later release may print more fields. */
  private static void assertContainsFields(String location, JsonNode actual, JsonNode expected) {
    if (!expected.isContainer()) {
      assertThat(actual).as(location).isEqualTo(expected);
    } else if (expected.isArray()) {
      assertThat(actual.size()).as(location).isEqualTo(expected.size());
      for (int index = 0; index < expected.size(); index++) {
        assertContainsFields(location + "[" + index + "]", actual.get(index), expected.get(index));
      }
    } else {
      expected.propertyNames().stream().filter(name -> !CHANGING_FIELDS.contains(name))
          .forEach(name -> assertContainsFields(location + "." + name, actual.path(name), expected.get(name)));
    }
  }

  private static List<JsonNode> runCommand(NodeConfig config, String command) {
    var standardOutput = new ByteArrayOutputStream();
    int exitStatus = Main.executeCommand(new Output(standardOutput, System.err, true),
        (command + " --json --bootstrap " + config.listenAddress()).split(" "));
    assertThat(exitStatus).as("%s: %s", command, standardOutput).isZero();
    return parseLines(standardOutput.toString(UTF_8));
  }

  private static List<JsonNode> parseLines(String text) {
    return text.lines().map(JsonMapper.shared()::readTree).toList();
  }

  private static Map<Path, ByteBuffer> readFiles(Path root) throws IOException {
    Map<Path, ByteBuffer> contents = new TreeMap<>();
    for (Path file : listFiles(root, "")) {
      contents.put(file, ByteBuffer.wrap(Files.readAllBytes(file)));
    }
    return contents;
  }

  private static List<Path> listFiles(Path root, String suffix) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      List<Path> files =
          paths.filter(path -> Files.isRegularFile(path) && path.toString().endsWith(suffix)).sorted().toList();
      assertThat(files).as("*%s in %s", suffix, root).isNotEmpty();
      return files;
    }
  }
}
