package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.JsonObject;
import io.tidemark.cli.command.Output;
import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.model.Decision;
import io.tidemark.protocol.model.DecisionChain;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.protocol.model.SnapshotInfo;
import io.tidemark.storage.marker.FileMarkerStore;
import io.tidemark.storage.marker.NodeMarker;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Commands that end before they send a request. */
class MainTest {
  private final ByteArrayOutputStream standardOutput = new ByteArrayOutputStream();
  private final ByteArrayOutputStream standardError = new ByteArrayOutputStream();

  @TempDir
  Path directory;

  @ParameterizedTest
  @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
      --json log creat orders                            | USAGE            | create
      log --json create ../orders                        | USAGE            | '../orders' is invalid
      read orders --from -2 --json                       | USAGE            | '-2' is not a non-negative integer
      read orders --from-time 2030-01-31T08:00 --json    | USAGE            | with a zone
      read orders --from-time +999999999-01-01T00:00Z --json | USAGE        | million years
      read orders --node 0 --json                        | USAGE            | '0' is not a node id
      log list --timeout 5 --json                        | USAGE            | '5' is not a duration
      --cluster x log list --bootstrap localhost:1 --json | USAGE            | both set
      log list --bootstrap localhost --json              | INVALID_ARGUMENT | HOST:PORT
      """)
  void reportsUsageErrorsAsJson(String commandLine, String expectedCode, String expectedMessage) {
    assertThat(executeCommand(commandLine.split(" "))).isEqualTo(2);

    assertThat(parseOutput().get("error").asString()).isEqualTo(expectedCode);
    assertThat(parseOutput().get("message").asString()).contains(expectedMessage);
    assertThat(standardError.size()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"UTF-16, is not valid UTF-8", "UTF-16LE, must hold one token"})
  void namesATokenFileInAnotherEncoding(Charset charset, String expectedMessage) throws IOException {
    Path file = Files.writeString(directory.resolve("token"), "tmk_secret", charset);

    executeCommand("log", "list", "--bootstrap", "localhost:1", "--token-file", file.toString(), "--json");

    assertThat(parseOutput().get("message").asString()).contains(file.toString(), expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(strings = {"witnesses/cluster-first/node-2-log-0", "markers/cluster-first/node-2.marker"})
  void formatOfLoopbackFounderWithoutMarkerRequiresNewClusterIfPeerHasRun(String peerFileName) throws IOException {
    Path config = Files.writeString(directory.resolve("founder.properties"), """
        cluster-id=first
        node-id=1
        nodes=1@rack-a@127.0.0.1:7400
        data-directory=data
        marker-directory=markers
        witness-directory=witnesses
        """);
    Path peerFile = directory.resolve(peerFileName);
    Files.createDirectories(peerFile.resolveSibling(""));
    Files.createFile(peerFile);

    assertThat(executeCommand("format", "--config", config.toString())).isEqualTo(2);

    assertThat(standardError.toString(UTF_8)).contains("nodes [2]", "--new-cluster");
    assertThat(directory.resolve("data")).doesNotExist();
    assertThat(executeCommand("format", "--config", config.toString(), "--new-cluster")).isZero();
  }

  /** A known issue: without the witnesses and markers of all nodes, the host looks as before its first cluster. */
  @Test
  void expectedToFailFormatOfLoopbackFounderWithoutMarkerFoundsNoSecondCluster() throws IOException {
    Path config = Files.writeString(directory.resolve("founder.properties"), """
        cluster-id=first
        node-id=1
        nodes=1@rack-a@127.0.0.1:7400
        data-directory=data
        marker-directory=markers
        """);
    Path dataDirectory = directory.resolve("data");
    Path logsDirectory = dataDirectory.resolve("logs");
    var marker = new NodeMarker("uuid", dataDirectory.toString(), "127.0.0.1:7400",
        List.of(new NodeInfo(2, "rack-b", Address.parse("127.0.0.1:7410"))), List.of());
    new FileMarkerStore(Optional.of(directory.resolve("markers")), "first", 1).writePersistentMarker(() -> marker)
        .join();
    assertThat(executeCommand("format", "--config", config.toString())).isZero();
    assertThat(logsDirectory).isEmptyDirectory();
    Files.move(dataDirectory, directory.resolve("lost-data"));
    Files.move(directory.resolve("markers"), directory.resolve("lost-markers"));

    assertThat(executeCommand("format", "--config", config.toString())).isZero();

    // Only a node that founds a cluster has a replica of the metadata log before its first start.
    assertThatThrownBy(() -> assertThat(logsDirectory).isEmptyDirectory()).isInstanceOf(AssertionError.class);
  }

  @Test
  void missingSubcommandListsTheChoices() {
    assertThat(executeCommand("snapshot")).isEqualTo(2);

    assertThat(standardError.toString(UTF_8)).hasLineCount(1).contains("publish", "fetch");
  }

  @Test
  void completionScriptCoversNestedCommandsAndTheirOptions() {
    assertThat(executeCommand("completion")).isZero();

    assertThat(standardOutput.toString(UTF_8)).contains("complete -F", "ok-to-stop", "--from-time");
  }

  @ParameterizedTest
  @CsvSource(delimiter = '|', textBlock = """
      data-directory=$HOME/data                                          | 1 | variables
      data-directory=d;tls-ca-file=a;tls-certificate-file=b;tls-key-file=c | 1 | does not exist
      data-directory=first\\ ;  -second                                   | 0 | first-second
      """)
  void checksAConfigurationAsPeopleWriteIt(String lines, int expectedStatus, String expectedText) throws IOException {
    Path file = Files.writeString(directory.resolve("node.properties"),
        ("cluster-id=test;node-id=1;nodes=1@a@127.0.0.1:7400;" + lines).replace(';', '\n'));

    assertThat(executeCommand("server", "--check", "--json", "--config", file.toString())).isEqualTo(expectedStatus);
    assertThat(standardOutput.toString(UTF_8)).contains(expectedText);
  }

  @Test
  void printsNoArchiveCredentialsWhenCheckingConfiguration() throws IOException {
    Path file = Files.writeString(directory.resolve("node.properties"), """
        cluster-id=test
        node-id=1
        nodes=1@a@127.0.0.1:7400
        data-directory=data
        archive-roots=s3://audit
        archive-access-key-id=example-id
        archive-secret-access-key=example-secret
        """);

    assertThat(executeCommand("server", "--check", "--config", file.toString())).isZero();
    assertThat(standardOutput.toString(UTF_8)).contains("s3://audit").doesNotContain("example-id", "example-secret");
  }

  @Test
  void reportsAFailureAsOneLineOnStandardError() {
    assertThat(executeCommand("cluster", "status", "--directory", directory.toString())).isEqualTo(1);

    assertThat(standardOutput.size()).isZero();
    assertThat(standardError.toString(UTF_8)).hasLineCount(1).contains(directory + " holds no local cluster");
  }

  @Test
  void invalidNodeSettingLeavesNoClusterBehind() {
    assertThat(executeCommand("cluster", "start", "--directory", directory.toString(), "--set", "event-loops=none"))
        .isEqualTo(2);

    assertThat(standardError.toString(UTF_8)).contains("event-loops='none'");
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void verifiesAnExportedChain() throws IOException {
    assertThat(verifyExport(exportChain())).isZero();

    assertThat(parseOutput().get("last_decision_id").asLong()).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource(delimiter = '|', textBlock = """
      "floor_offset":20   | "floor_offset":21                | decision 2 does not match its hash
      "floor_offset":20   | "floor_offset":20.5              | record 2 is not a decision record
      "floor_offset":20   | "floor_offset":20,"note":"x"     | record 2 is not a decision record
      "actor":"operator"  | "actor":null                     | record 1 is not a decision record
      .*"decision_id":2.* | ''                               | decision 3 does not follow decision 1
      (?s).*              | ''                               | is empty
      """)
  void detectsAnAlteredExport(String pattern, String replacement, String expectedMessage) throws IOException {
    assertThat(verifyExport(exportChain().replaceFirst(pattern, replacement))).isEqualTo(1);

    assertThat(parseOutput().get("message").asString()).contains(expectedMessage);
  }

  @Test
  void detectsATruncatedExportByItsLastHash() throws IOException {
    List<String> lines = exportChain().lines().toList();
    String lastHash = JsonMapper.shared().readTree(lines.getLast()).get("hash").asString();

    assertThat(verifyExport(lines.getFirst(), "--last-hash", lastHash)).isEqualTo(1);
    assertThat(parseOutput().get("error").asString()).isEqualTo("CORRUPT_DATA");
  }

  @Test
  void verifyDetectsMissingFirstDecisions() throws IOException {
    assertThat(verifyExport(exportChain().split("\n", 2)[1])).isEqualTo(1);

    assertThat(parseOutput().get("message").asString()).contains("decisions 1 to 1 are missing");
  }

  private static String exportChain() {
    var export = new ByteArrayOutputStream();
    var output = new Output(export, System.err, true);
    var snapshot = new SnapshotInfo(7, SnapshotInfo.Form.STORED, "ledger", 30, 5, "ab", "", 1, "builder");
    String previousHash = "";
    for (long id = 1; id <= 3; id++) {
      Decision decision = DecisionChain.addHash(new Decision(id, Decision.Type.FLOOR_ADVANCE, 1_000 + id, "operator",
          "orders", "für \"audit\"", 10 * id - 10, 10 * id, 100, Map.of("searchIndexer", 30L), List.of(snapshot),
          List.of(4), previousHash, ""));
      output.printJson(JsonObject.fromRecord(decision));
      previousHash = decision.hash();
    }
    output.flush();
    return export.toString(UTF_8);
  }

  private int verifyExport(String content, String... options) throws IOException {
    Path file = Files.writeString(directory.resolve("decisions.jsonl"), content);
    return executeCommand(Stream.concat(Stream.of("retention", "verify", "--json", file.toString()), Stream.of(options))
        .toArray(String[]::new));
  }

  private int executeCommand(String... arguments) {
    return Main.executeCommand(
        new Output(standardOutput, new PrintStream(standardError, true, UTF_8), Main.hasJsonOption(arguments)),
        arguments);
  }

  private JsonNode parseOutput() {
    return JsonMapper.shared().readTree(standardOutput.toByteArray());
  }
}
