package io.tidemark.faulttests.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.tidemark.bench.cluster.ClusterOptions;
import io.tidemark.bench.fault.TemporaryCluster;
import io.tidemark.client.AppendSession;
import io.tidemark.client.ConsumerRegistration;
import io.tidemark.client.LogReader;
import io.tidemark.client.LogRecord;
import io.tidemark.client.NewRecord;
import io.tidemark.client.ReadOptions;
import io.tidemark.client.TidemarkAdmin;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.model.ConsumerInfo;
import io.tidemark.protocol.record.Header;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs each client against one cluster of three packaged servers. */
@Timeout(300)
class StockClientsSuite {
  private static final List<NewRecord> RECORDS = List.of(new NewRecord(toBytes("key"), toBytes("value"), List.of(), 1),
      new NewRecord(null, new byte[]{0, -1, '\n', 13}, List.of(new Header("trace", toBytes("7"))), 1_800_000_000_000L),
      new NewRecord(toBytes("tombstone"), null, List.of(), 5), new NewRecord(new byte[0], new byte[0], List.of(), 4),
      new NewRecord(null, toBytes("compressible ".repeat(5_000)), List.of(), 6));

  private static TemporaryCluster cluster;
  private static TidemarkClient client;
  private static TidemarkAdmin admin;
  private static String bootstrap;
  private static int logCount;
  private String log;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new TemporaryCluster(TemporaryCluster.getDefaultParentDirectory());
    cluster.start(new ClusterOptions(3, 3, TemporaryCluster.findFreeBasePort(3), Map.of("event-loops", "2")), false,
        Duration.ofSeconds(60));
    client = TidemarkClient.connect(cluster.getCluster().getBootstrap());
    admin = client.getAdmin();
    bootstrap = cluster.getCluster().getStatus().stream().map(node -> node.kafkaAddress().orElseThrow().toString())
        .collect(Collectors.joining(","));
  }

  @AfterAll
  static void stopCluster() {
    client.close();
    cluster.close();
  }

  @BeforeEach
  void createLog() {
    log = "log-" + ++logCount;
    admin.createLog(log, Map.of("max-bytes", "16MiB"));
  }

  @ParameterizedTest
  @EnumSource
  void readsBackIdenticallyThroughEitherProtocol(StockClient stock) throws InterruptedException {
    appendNatively(RECORDS);
    List<NewRecord> expected = new ArrayList<>(RECORDS);
    List<String> codecs = List.of("gzip", "snappy", "lz4", "zstd");
    // kafkajs has only gzip built in, whose number is 1.
    for (String setting : stock == StockClient.KAFKAJS
        ? List.of("compression=0", "compression=1")
        : codecs.stream().map(codec -> "compression.type=" + codec).toList()) {
      try (ClientProcess producer = stock.startProducer(bootstrap, log, setting)) {
        RECORDS.forEach(record -> producer.sendLine(RecordLines.formatRecord(record)));
        for (NewRecord record : RECORDS) {
          assertThat(producer.awaitLine("acknowledged ")).endsWith(" " + expected.size());
          expected.add(record);
        }
      }
    }
    assertThat(readNatively()).isEqualTo(formatRecords(expected));
    assertThat(admin.explainRetention(log).usedBytes()).as("the size, if the client compressed").isLessThan(160_000);
    try (ClientProcess consumer = stock.startConsumer(bootstrap, log, "group-" + log)) {
      for (String line : formatRecords(expected)) {
        assertThat(consumer.awaitLine("record ")).isEqualTo(line);
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void resumesAStandbyMemberAtTheCheckpoint(StockClient stock) throws InterruptedException {
    appendNatively(RECORDS.subList(0, 1));
    String group = "group-" + log;
    try (ClientProcess active = stock.startConsumer(bootstrap, log, group)) {
      assertThat(active.awaitLine("record ")).startsWith("record 0 ");
      active.sendLine("1");
      active.awaitLine("committed");
      assertThat(admin.listConsumers(log)).extracting(ConsumerInfo::name, ConsumerInfo::checkpointOffset)
          .containsExactly(tuple(group, 1L));
      try (ClientProcess standby = stock.startConsumer(bootstrap, log, group)) {
        standby.awaitLine("assigned");
        active.close();
        appendNatively(RECORDS.subList(1, 2));
        assertThat(standby.awaitLine("record ")).startsWith("record 1 ");
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void failsANewAndAnEvictedGroupInsteadOfSkipping(StockClient stock) throws InterruptedException {
    appendNatively(RECORDS);
    admin.registerConsumer(log, ConsumerRegistration.fromOffset("evicted-" + log, 1));
    admin.evictConsumer(log, "evicted-" + log, "test");
    trimLog(3);
    for (String group : List.of("new-" + log, "evicted-" + log)) {
      try (ClientProcess consumer = stock.startConsumer(bootstrap, log, group)) {
        assertThat(consumer.awaitLine("error ")).containsIgnoringCase("policy");
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void keepsItsRecordsWithoutIdempotenceUntilTheLogAllowsThat(StockClient stock) throws Exception {
    try (ClientProcess producer = stock.startProducer(bootstrap, log,
        stock == StockClient.KAFKAJS ? "idempotent=false" : "enable.idempotence=false")) {
      producer.sendLine(RecordLines.formatRecord(RECORDS.getFirst()));
      while (!hasLoggedText("tidemark log update " + log + " --set allow-non-idempotent=true")) {
        assertThat(producer.pollLine(Duration.ofMillis(100))).isNotEqualTo(ClientProcess.END);
      }
      assertThat(admin.getOffsets(log).endOffset()).isZero();

      admin.updateSettings(log, Map.of("allow-non-idempotent", "true"));
      assertThat(producer.awaitLine("acknowledged ")).isEqualTo("acknowledged 0 0");
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"JAVA", "LIBRDKAFKA"})
  void reportsThatThereAreNoTransactions(StockClient stock) throws InterruptedException {
    try (ClientProcess producer = stock.startProducer(bootstrap, log, "transactional.id=payments")) {
      assertThat(producer.awaitLine("error ")).contains("remove transactional.id");
    }
  }

  @ParameterizedTest
  @CsvSource({"JAVA, group.protocol=classic", "LIBRDKAFKA, version not supported"})
  void reportsThatThereIsNoConsumerProtocol(StockClient stock, String expectedText) throws InterruptedException {
    // That protocol excludes the session timeout, which the other consumers set.
    try (ClientProcess consumer =
        stock.startDriver(List.of("consume", bootstrap, log, "group-" + log), List.of("group.protocol=consumer"),
            List.of())) {
      assertThat(consumer.awaitLine("error ")).contains(expectedText);
    }
  }

  @Test
  void kcatWritesReadsInEachRackAndFailsBelowTheFloor() throws InterruptedException {
    appendNatively(RECORDS);
    try (ClientProcess producer = Kcat.startProducer(bootstrap, log, "-z", "lz4")) {
      producer.sendLine("from kcat");
      assertThat(producer.awaitExit()).contains("acknowledged 0 5");
    }
    assertThat(RecordLines.parseRecord(readNatively().getLast()).value()).isEqualTo(toBytes("from kcat"));
    for (int rack = 1; rack <= 3; rack++) {
      try (ClientProcess reader = Kcat.startReader(bootstrap, log, 0, "-e", "-X", "client.rack=rack-" + rack)) {
        assertThat(reader.awaitExit().lines()).isEqualTo(readNatively());
      }
    }
    trimLog(3);
    try (ClientProcess reader = Kcat.startReader(bootstrap, log, 2, "-e")) {
      assertThat(reader.awaitExit()).containsIgnoringCase("policy").doesNotContain("record ");
      assertThat(reader.getExitCode()).isNotZero();
    }
  }

  @Test
  void toolsCreateWriteReadAndDescribe() throws InterruptedException {
    log = "made-by-tools";
    runTool("TopicCommand", "--create --topic " + log + " --config retention.bytes=16000000");
    assertThat(admin.getSettings(log).settings().retainBytes()).isEqualTo(16_000_000);
    assertThat(runTool("TopicCommand", "--list")).contains(log);
    assertThat(runTool("TopicCommand", "--describe --topic " + log + " --under-min-isr-partitions"))
        .doesNotContain("Exception");
    runTool("ConsoleProducer", "--topic " + log + " --command-property acks=all", "first", "second", "third");
    assertThat(runTool("consumer.ConsoleConsumer", "--topic " + log + " --max-messages 3"))
        .containsSubsequence("first\n", "second\n", "third\n");
    assertThat(admin.listConsumers(log)).as("the consumers after a tool has only looked").isEmpty();

    long snapshotId = trimLog(1);
    assertThat(runTool("TopicCommand", "--describe --topic " + log)).contains("PartitionCount: 1",
        "tidemark.snapshot=id:" + snapshotId + " offset:1");
    assertThat(runTool("consumer.ConsoleConsumer", "--topic " + log + " --max-messages 1")).contains("policy")
        .doesNotContain("second");
    assertThat(runTool("consumer.ConsoleConsumer", "--topic " + log + " --partition 0 --offset 0 --max-messages 1"))
        .contains("44").doesNotContain("second");

    String groupTool = "consumer.group.ConsumerGroupCommand";
    runTool(groupTool, "--group audit --topic " + log + " --reset-offsets --to-offset 2 --execute");
    assertThat(runTool(groupTool, "--list")).contains("audit");
    assertThat(runTool(groupTool, "--group audit --describe")).containsPattern("audit +" + log + " +0 +2 +3 +1 ");
    assertThat(runTool("consumer.ConsoleConsumer", "--topic " + log + " --group audit --max-messages 1"))
        .contains("third");
    assertThat(admin.listConsumers(log)).extracting(ConsumerInfo::checkpointOffset).containsExactly(3L);
  }

  /** Later releases of Sarama default to these versions. */
  @ParameterizedTest
  @ValueSource(strings = {"1.0.0", "2.1.0"})
  void saramaGroupHoldsTheFloorFromItsAssignmentAndCommits(String version) throws InterruptedException {
    try (ClientProcess member = startSarama(version, "consume", "group-" + log)) {
      member.awaitLine("assigned");
      assertThat(admin.listConsumers(log)).extracting(ConsumerInfo::checkpointOffset).containsExactly(0L);
      assertThat(runSarama(version, "produce", "refused")).startsWith("error ").contains("in-sync replicas");
      assertThat(runSarama(version, "produce-idempotent", "first")).isEqualTo("acknowledged 0\n");
      assertThat(member.awaitLine("record ")).isEqualTo("record 0 first");
      assertThat(member.awaitExit()).isEmpty();
    }
    appendNatively(RECORDS);
    client.getSnapshots().publishSnapshot(log, 4, "default", new byte[1]);
    assertThat(admin.trimLog(log).floorOffset()).isEqualTo(1);
    assertThat(runSarama(version, "read")).isEqualTo("record 1 value\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.11.0.0", "2.1.0"})
  void saramaCreatesAndDescribesATopic(String version) throws InterruptedException {
    log += "-sarama";
    assertThat(runSarama(version, "create")).contains("setting max-bytes 16777216\n");
  }

  @Test
  void saramaReportsThatItsVersionPredatesRecordBatches() throws InterruptedException {
    assertThat(List.of(runSarama("default", "produce", "refused"), runSarama("0.10.2.0", "produce", "refused"),
        runSarama("default", "read"))).allMatch(output -> output.contains("version of API is not supported"));
  }

  private static boolean hasLoggedText(String text) throws IOException {
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      if (Files.readString(cluster.getCluster().getNode(nodeId).getLogFile()).contains(text)) {
        return true;
      }
    }
    return false;
  }

  private ClientProcess startSarama(String version, String... action) {
    return new ClientProcess(Stream
        .concat(Stream.of(ClientProcess.INSTALL_DIRECTORY + "/sarama", version, bootstrap, log), Stream.of(action))
        .toList());
  }

  private String runSarama(String version, String... action) throws InterruptedException {
    try (ClientProcess process = startSarama(version, action)) {
      return process.awaitExit();
    }
  }

  private static String runTool(String className, String arguments, String... inputLines) throws InterruptedException {
    try (ClientProcess tool = new ClientProcess(ClientProcess.createJavaCommand("org.apache.kafka.tools." + className,
        List.of(("--bootstrap-server " + bootstrap + " " + arguments).split(" "))))) {
      List.of(inputLines).forEach(tool::sendLine);
      return tool.awaitExit();
    }
  }

  private long trimLog(long offset) {
    long snapshotId = client.getSnapshots().publishSnapshot(log, offset, "default", new byte[1]).snapshotId();
    assertThat(admin.trimLog(log).floorOffset()).isEqualTo(offset);
    return snapshotId;
  }

  private void appendNatively(List<NewRecord> records) {
    try (AppendSession session = client.openSession(log)) {
      records.forEach(session::append);
    }
  }

  private List<String> readNatively() {
    List<String> lines = new ArrayList<>();
    try (LogReader reader = client.openReader(log, ReadOptions.fromFloor())) {
      while (!reader.isAtEnd()) {
        for (LogRecord record : reader.poll(Duration.ofSeconds(1))) {
          lines.add("record " + record.offset() + " "
              + RecordLines.formatRecord(record.timestampMillis(), record.key(), record.value(), record.headers()));
        }
      }
    }
    return lines;
  }

  private static List<String> formatRecords(List<NewRecord> records) {
    return IntStream.range(0, records.size())
        .mapToObj(offset -> "record " + offset + " " + RecordLines.formatRecord(records.get(offset))).toList();
  }

  private static byte[] toBytes(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }
}
