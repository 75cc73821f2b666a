package io.tidemark.faulttests.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.LogConsumer;
import io.tidemark.client.SnapshotClient;
import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

@ExtendWith(TestCluster.Resolver.class)
@Tag("long")
class RecordCommandsTest {
  private final TestCluster cluster;

  RecordCommandsTest(TestCluster cluster) {
    this.cluster = cluster;
  }

  @Test
  void linesReturnWithTheSameBytes() throws IOException {
    JsonNode created = cluster.runCommand("log create bytes --json").expectObject();
    assertThat(created.get("notice").asString()).contains("cannot be cut yet", "snapshot");
    String lines = "crlf\r\n\n\u00ff\u0000\n\u00c3\u00a9\"\u001b\nunterminated";

    assertThat(cluster.runCommand(lines.getBytes(ISO_8859_1), "append bytes").expectSuccess())
        .isEqualTo("0\n1\n2\n3\n4\n");

    assertThat(cluster.runCommand("read bytes --values-only").standardOutput()).asString(ISO_8859_1)
        .isEqualTo(lines + "\n");
    List<JsonNode> records = cluster.runCommand("--json read bytes").expectObjects();
    assertThat(records).extracting(record -> record.get("value").stringValue())
        .containsExactly("crlf\r", "", null, "é\"\u001b", "unterminated");
    assertThat(records.get(2).get("value_base64").asString()).isEqualTo("/wA=");
  }

  @Test
  void replayOfNumberedLinesAppendsEachOnce() throws IOException {
    cluster.createLog("outbox", 0);
    String command = "append outbox --session relay --first-number 10 --key-separator =";
    cluster.runCommand("a=1\nb=2\n".getBytes(UTF_8), command).expectSuccess();

    assertThat(cluster.runCommand("a=1\nb=2\nc=3=4\n".getBytes(UTF_8), command).expectSuccess())
        .isEqualTo("duplicate\nduplicate\n2\n");

    assertThat(cluster.runCommand("read outbox").expectSuccess()).isEqualTo("0\ta\t1\n1\tb\t2\n2\tc\t3=4\n");
  }

  @Test
  void oversizedRecordIsRefusedAndEarlierLinesAreKept() throws IOException {
    cluster.createLog("oversized", 0);
    String input = "x".repeat(1 << 20) + "\n" + "y".repeat((1 << 20) + 1) + "\nlater\n";

    CommandResult result = cluster.runCommand(input.getBytes(UTF_8), "append oversized --json");

    assertThat(result.expectError("RECORD_TOO_LARGE").get("message").asString()).contains("line 2", "1048576");
    assertThat(result.parseLines().getFirst().get("offset").asLong()).isZero();
    assertThat(cluster.getClient().getAdmin().getOffsets("oversized").endOffset()).isEqualTo(1);
  }

  @Test
  void offsetsAndRecordsAppearWhileInputStaysOpen() throws IOException {
    cluster.createLog("live", 0);
    Process reader = cluster.startCommand("read live --follow --limit 2 --values-only");
    Process writer = cluster.startCommand("append live");
    BufferedReader records = reader.inputReader();

    for (int offset = 0; offset < 2; offset++) {
      writer.outputWriter().append("line-" + offset + "\n").flush();
      assertThat(writer.inputReader().readLine()).isEqualTo(Integer.toString(offset));
      assertThat(records.readLine()).isEqualTo("line-" + offset);
    }

    writer.outputWriter().close();
    assertThat(TestCluster.awaitExit(writer)).isZero();
    assertThat(TestCluster.awaitExit(reader)).isZero();
  }

  @Test
  void checkpointCoversOnlyRecordsThatWereWritten() throws IOException {
    cluster.createLog("consumed", 10);
    cluster.runCommand("consumer register consumed audit --from 2 --owner finance").expectSuccess();

    assertThat(cluster.runCommand("read consumed --consumer audit").expectSuccess()).hasLineCount(8);
    Process closedReader = cluster.startCommand("read consumed --consumer audit --commit=on-write");
    closedReader.getInputStream().close();
    assertThat(closedReader.getErrorStream().readAllBytes()).isEmpty();
    assertThat(TestCluster.awaitExit(closedReader)).isZero();
    assertThat(cluster.runCommand("read consumed --consumer audit --commit --limit 2 --values-only").expectSuccess())
        .isEqualTo("record-2\nrecord-3\n");

    JsonNode consumer = cluster.runCommand("consumer list consumed --json").expectObject();
    assertThat(consumer.get("checkpoint_offset").asLong()).isEqualTo(4);
    assertThat(consumer.get("state").asString()).isEqualTo("registered");
    assertThat(consumer.get("owner").asString()).isEqualTo("finance");
  }

  @Test
  void checkpointDoesNotPassRecordsThatThePipesReaderDiscarded() throws IOException {
    cluster.createLog("piped", 10);
    cluster.runCommand("consumer register piped audit --from 0").expectSuccess();
    String command = "read piped --consumer audit --commit=on-write --values-only";

    assertThat(cluster.runPipeline(command, "head", "-n", "9")).hasLineCount(9);
    assertThat(cluster.runCommand("consumer list piped --json").expectObject().get("checkpoint_offset").asLong())
        .isLessThanOrEqualTo(9);

    assertThat(cluster.runPipeline(command, "sh", "-c", "sleep 2; cat")).endsWith("record-9\n");
    assertThat(cluster.runCommand("consumer list piped --json").expectObject().get("checkpoint_offset").asLong())
        .isEqualTo(10);
  }

  @Test
  void commitToAPipeIsRefusedWithoutFencingTheConsumer() throws IOException {
    cluster.createLog("refused-pipe", 10);
    cluster.runCommand("consumer register refused-pipe audit --from 0").expectSuccess();

    try (LogConsumer instance = cluster.getClient().openConsumer("refused-pipe", "audit")) {
      Process reader = cluster.startCommand("read --consumer audit --commit refused-pipe");

      assertThat(reader.getInputStream().readAllBytes()).isEmpty();
      assertThat(reader.getErrorStream().readAllBytes()).asString(UTF_8).contains("--exec", "--commit=on-write");
      assertThat(TestCluster.awaitExit(reader)).isEqualTo(2);
      assertThat(instance.poll(TestCluster.TIMEOUT)).isNotEmpty();
      instance.checkpoint(1);
    }
    assertThat(getCheckpoint("refused-pipe")).isEqualTo(1);
  }

  @Test
  void execCheckpointsOnlyAfterACommandThatReadsEverythingAndSucceeds() throws IOException {
    cluster.createLog("executed", 100_000);
    cluster.runCommand("consumer register executed audit --from 0").expectSuccess();
    String command = "read executed --consumer audit --commit --values-only --exec";

    cluster.runCommand(command, "(cat >/dev/null; exit 3) | cat", "--json").expectError("COMMAND_FAILED");
    cluster.runCommand(command, "head -n 1 >/dev/null", "--json").expectError("COMMAND_FAILED");
    cluster.runCommand(command, "head -n 1 >/dev/null", "--json", "--limit=2").expectError("COMMAND_FAILED");
    cluster.runCommand(command, "true", "--json", "--limit=1").expectError("COMMAND_FAILED");
    assertThat(getCheckpoint("executed")).isZero();

    assertThat(cluster.runCommand(command, "head -n 2", "--follow", "--limit=2").expectSuccess())
        .isEqualTo("record-0\nrecord-1\n");
    assertThat(cluster.runCommand(command, "wc -l").expectSuccess()).isEqualTo("99998\n");
    assertThat(getCheckpoint("executed")).isEqualTo(100_000);
  }

  @Test
  void snapshotIsPublishedOnlyWithTheWritersChecksum(@TempDir Path directory) throws IOException {
    cluster.createLog("checksummed", 1);
    String sha256OfAbc = "BA7816BF8F01CFEA414140DE5DAE2223B00361A396177A9CB410FF61F20015AD";
    String command = "snapshot publish checksummed --json --offset 1 --sha256 " + sha256OfAbc + " --file";
    Path file = directory.resolve("state.bin");
    SnapshotClient snapshots = cluster.getClient().getSnapshots();

    cluster.runCommand(command, Files.writeString(file, "ab")).expectError("IO_ERROR");
    // A script's variable is empty if the writer exited before it stored the checksum.
    assertThat(cluster.runCommand("snapshot publish checksummed --json --offset 1 --file", file, "--sha256", "")
        .parseLines().getLast().toString()).contains("USAGE", "--sha256 is empty");
    for (int sizeBytes : List.of(0, 2)) {
      assertThatThrownBy(() -> snapshots.publishSnapshot("checksummed", 1, "default",
          new ByteArrayInputStream("abc".getBytes(UTF_8)), sizeBytes, sha256OfAbc)).hasMessageContaining(sha256OfAbc);
    }
    assertThat(snapshots.listSnapshots("checksummed")).isEmpty();

    cluster.runCommand(command, Files.writeString(file, "abc")).expectSuccess();
    assertThat(snapshots.listSnapshots("checksummed")).hasSize(1);
  }

  /** /proc shows this writer under a deleted name, so only the lease finds it, as with another user's process. */
  @Test
  void snapshotWithAHiddenWriterIsRefused(@TempDir Path directory) throws IOException {
    cluster.createLog("hidden-writer", 1);
    String command = "snapshot publish hidden-writer --json --offset 1 --file";
    Path file = directory.resolve("state.bin");
    Path deletedName = directory.resolve("deleted");

    try (OutputStream writer = Files.newOutputStream(deletedName)) {
      writer.write(1);
      Files.createLink(file, deletedName);
      Files.delete(deletedName);
      assertThat(cluster.runCommand(command, file).expectError("IO_ERROR").get("message").asString())
          .contains("open for writing");
    }
    cluster.runCommand(command, file).expectSuccess();
  }

  private long getCheckpoint(String logName) throws IOException {
    return cluster.runCommand("consumer list --json", logName).expectObject().get("checkpoint_offset").asLong();
  }

  @Test
  void unknownLogIsNamedInTheError() throws IOException {
    assertThat(cluster.runCommand("append missing --json").expectError("UNKNOWN_LOG").get("message").asString())
        .contains("missing");
  }

  @Test
  void atomicAppendStoresAllLinesOrNone() throws IOException {
    cluster.runCommand("log create atomic --set key-conditions=true --set max-record-bytes=100").expectSuccess();
    String command = "append atomic --json --atomic --key-separator = ";
    byte[] lines = "order=1\npayment=2\n".getBytes(UTF_8);

    cluster.runCommand(("order=1\npayment=" + "9".repeat(100)).getBytes(UTF_8), command)
        .expectError("RECORD_TOO_LARGE");
    cluster.runCommand(lines, command + "--if-end 1").expectError("CONDITION_FAILED");
    assertThat(cluster.runCommand(lines, command + "--if-end 0 --if-key-unchanged-since 0").expectObjects()).hasSize(2);
    cluster.runCommand(lines, command + "--if-key-unchanged-since 1").expectError("CONDITION_FAILED");

    assertThat(cluster.runCommand("read atomic").expectSuccess()).isEqualTo("0\torder\t1\n1\tpayment\t2\n");
  }
}
