package io.tidemark.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.AppendSession;
import io.tidemark.client.LogReader;
import io.tidemark.client.LogRecord;
import io.tidemark.client.NewRecord;
import io.tidemark.client.ReadOptions;
import io.tidemark.client.TidemarkClient;
import io.tidemark.http.routing.MediaTypes;
import io.tidemark.server.runtime.NodeResources;
import io.tidemark.transport.MemoryQuota;
import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.SocketException;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

class RecordsTest {
  @RegisterExtension
  static final SharedNode NODE = new SharedNode();

  private final ApiClient api = NODE.getApi();
  private final String logName = NODE.createLog();
  private final String records = "logs/" + logName + "/records";

  @Test
  void copiesEveryByteFromAReadToAnAppend() {
    byte[] everyByte = new byte[256];
    IntStream.range(0, 256).forEach(index -> everyByte[index] = (byte) index);
    byte[] text = "\"é😀\n\u0000\uFFFD".getBytes(StandardCharsets.UTF_8);
    try (TidemarkClient client = NODE.getNode().connectNativeClient()) {
      try (AppendSession session = client.openSession(logName)) {
        session.append(NewRecord.of(text, everyByte).withHeader("é", everyByte).withHeader("none", null));
        session.append(new NewRecord(null, new byte[0], List.of(), 7));
        session.append(everyByte, null);
      }
      for (String query : List.of("", "?base64")) {
        String copyName = NODE.createLog();
        api.send("POST", "logs/" + copyName + "/records" + query, MediaTypes.JSON_LINES,
            api.get(records + query).text().getBytes(StandardCharsets.UTF_8)).assertSuccess();

        assertThat(readRecords(client, copyName)).hasSize(3).usingRecursiveComparison()
            .isEqualTo(readRecords(client, logName));
      }
    }
  }

  @Test
  void appendsToAndReadsAllPartitions() {
    api.send("POST", "logs", "{'log':'split','partitions':3,'settings':{'max-bytes':'4MiB'}}").assertSuccess();
    int partition = api.send("POST", "logs/split/records", "[{'key':'a','value':'first'}]").getJson()
        .at("/records/0/partition").asInt();
    api.send("POST", "logs/split/records?partition=" + (partition + 1) % 3, "[{'value':'second'}]").assertSuccess();

    assertThat(api.get("logs/split/records").text()).contains("first", "second", "\"partition\":" + partition);
    assertThat(api.get("logs/split/records?partition=" + partition).text()).contains("first").doesNotContain("second");
  }

  @Test
  void delaysAReadUntilItsRecordsHaveMemory() throws InterruptedException {
    api.send("POST", records, "[{'value':'a'},{'value':'b'}]").assertSuccess();
    NodeResources resources = NODE.getNode().getResources();
    for (MemoryQuota quota : List.of(resources.getHttpReceiveQuota(), resources.getHttpRecordQuota())) {
      CompletableFuture<List<String>> values;
      try (MemoryQuota.Reservation reservation = quota.reserve(1)) {
        reservation.resize(Long.MAX_VALUE / 2);
        values = CompletableFuture.supplyAsync(() -> readValues(""));
        while (!quota.hasWaiters() && !values.isDone()) {
          Thread.sleep(1);
        }
        assertThat(values).isNotDone();
      }
      assertThat(values.join()).containsExactly("a", "b");
    }
  }

  @Test
  void storesEachNumberOfASessionOnce() {
    api.send("POST", records + "?session=s&first_number=0", "[{'value':'a'},{'value':'b'}]").assertSuccess();

    JsonNode retry = api.send("POST", records + "?session=s&first_number=1", "[{'value':'b'},{'value':'c'}]").getJson();

    assertThat(retry.get("records").toString()).isEqualTo("""
        [{"offset":null,"duplicate":true,"number":1},{"offset":2,"number":2}]""");
    assertThat(api.send("POST", records + "?session=s&first_number=0", "[]").getJson().get("last_number").asLong())
        .isEqualTo(2);
    assertThat(readValues("")).containsExactly("a", "b", "c");
  }

  @Test
  void refusesARequestThatOvertookAnEarlierOneOfItsSession() {
    api.send("POST", records + "?session=s&first_number=1", "{'value':'b'}").assertFailure(409, "NUMBER_GAP");
    api.send("POST", records + "?session=s&first_number=0", "{'value':'a'}").assertSuccess();
    api.send("POST", records + "?session=s&first_number=2", "{'value':'c'}").assertFailure(409, "NUMBER_GAP");
    api.send("POST", records + "?session=s&first_number=1", "{'value':'b'}").assertSuccess();
    api.send("POST", records + "?session=s&first_number=9&allow_gaps", "{'value':'j'}").assertSuccess();

    assertThat(readValues("")).containsExactly("a", "b", "j");
  }

  @Test
  void reportsNoDuplicateForASkippedNumberOrAnotherRecord() {
    api.send("POST", records + "?session=s&first_number=20&allow_gaps", "{'value':'late'}").assertSuccess();

    api.send("POST", records + "?session=s&first_number=10&allow_gaps", "{'value':'overtaken'}").assertFailure(409,
        "NUMBER_GAP");
    api.send("POST", records + "?session=s&first_number=20", "[{'value':'other'},{'value':'next'}]").assertFailure(409,
        "NUMBER_CONFLICT");
    api.send("POST", records + "?session=s&first_number=20", "{'value':'late'}").assertSuccess();

    assertThat(readValues("")).containsExactly("late");
  }

  @Test
  void comparesOldNumbersWithTheLogAndDeletedOnesWithTheirDigest() {
    String numbered = records + "?session=s&first_number=";
    List<String> bodies = IntStream.range(0, 40).mapToObj(number -> "{'value':'v" + number + "'}").toList();
    for (int number = 0; number < bodies.size(); number++) {
      api.send("POST", numbered + number, bodies.get(number)).assertSuccess();
      api.send("POST", records, "{'value':'unrelated'}").assertSuccess();
    }
    for (int number = 0; number < bodies.size(); number++) {
      api.send("POST", numbered + number, bodies.get(number)).assertSuccess();
      api.send("POST", numbered + number, "{'value':'other'}").assertFailure(409, "NUMBER_CONFLICT");
    }

    api.sendWithToken("POST", "logs/" + logName + "/external-snapshots", "{'offset':80,'uri':'file:/state'}")
        .assertSuccess();
    api.trimLog("logs/" + logName).assertSuccess();

    String input = "[" + String.join(",", bodies) + "]";
    api.send("POST", numbered + 0, input).assertSuccess();
    api.send("POST", numbered + 0, input.replace("'v7'", "'other'")).assertFailure(409, "NUMBER_CONFLICT");
    api.send("POST", numbered + 39, bodies.get(39)).assertSuccess();
    api.send("POST", numbered + 39, "{'value':'other'}").assertFailure(409, "NUMBER_CONFLICT");
    api.send("POST", numbered + 0, "{'value':'other'}").assertFailure(409, "NUMBER_UNVERIFIED");
  }

  @Test
  void reportsNoDuplicateForANumberThatOneBatchSkipped() {
    try (TidemarkClient client = NODE.getNode().connectNativeClient()) {
      AppendSession session = client.openSession(logName, "s");
      // Only the first record is sent alone.
      IntStream.range(0, 1000).forEach(index -> session.append(2L * index, null, new byte[]{'a'}));
      session.flush();
    }

    api.send("POST", records + "?session=s&first_number=1997", "{'value':'a'}").assertFailure(409, "NUMBER_GAP");
  }

  @Test
  void answersNo413AfterAPrefixWasStored() {
    api.send("POST", records, "{'value':'opens the session'}").assertSuccess();
    api.send("PATCH", "logs/" + logName + "/settings", "{'settings':{'max-record-bytes':'4KiB'}}").assertSuccess();
    String smallRecords = ("{'value':'" + "x".repeat(1000) + "'},").repeat(1000);

    JsonNode failure = api.send("POST", records, "[" + smallRecords + "{'value':'" + "x".repeat(8000) + "'}]")
        .assertFailure(409, "RECORD_TOO_LARGE");

    assertThat(readValues("")).hasSize(failure.get("line").asInt());
  }

  @Test
  void fencesAReaderFromBeforeARewindButNotItsSuccessor() {
    String consumer = "logs/" + logName + "/consumers/audit/";
    api.send("POST", records, "[{'value':'a'},{'value':'b'},{'value':'c'}]").assertSuccess();
    api.send("POST", "logs/" + logName + "/consumers", "{'name':'audit','from':1}").assertSuccess();
    String epoch = readConsumerEpoch();
    api.send("POST", consumer + "rewind", "{'offset':0}").assertSuccess();
    String successorEpoch = readConsumerEpoch();

    api.send("POST", consumer + "checkpoint", "{'offset':3}").assertFailure(400, "INVALID_ARGUMENT");
    api.send("POST", consumer + "checkpoint", "{'offset':1,'epoch':" + epoch + "}").assertFailure(409,
        "CONSUMER_FENCED");
    api.send("POST", consumer + "checkpoint", "{'offset':1,'epoch':" + successorEpoch + "}").assertSuccess();
  }

  private String readConsumerEpoch() {
    return api.exchange("GET", records + "?consumer=audit", "", new byte[0], BodyHandlers.ofString()).headers()
        .firstValue("X-Consumer-Epoch").orElseThrow();
  }

  @Test
  void confirmsTheRetainedPartOfAMergedRunAfterACut() {
    String numbered = records + "?session=s&first_number=";
    for (int number = 0; number < 60; number++) {
      api.send("POST", numbered + number, "{'value':'v" + number + "'}").assertSuccess();
      api.send("POST", records, "{'value':'unrelated'}").assertSuccess();
    }
    for (int number = 1; number < 12; number++) {
      api.sendWithToken("POST", "logs/" + logName + "/external-snapshots",
          "{'offset':" + 2 * number + ",'uri':'file:/state'}")
          .assertSuccess();
      api.trimLog("logs/" + logName).assertSuccess();

      api.send("POST", numbered + number, "{'value':'v" + number + "'}").assertSuccess();
      assertThat(api.send("POST", numbered + number, "{'value':'other'}").status()).isEqualTo(409);
    }
  }

  @Test
  void continuesAfterANumberThatAnotherHolderOfTheSessionStored() {
    api.send("POST", records + "?session=s&first_number=0", "{'value':'a'}").assertSuccess();
    try (TidemarkClient client = NODE.getNode().connectNativeClient()) {
      client.openSession(logName, "s").append(1, null, new byte[]{'b'}).join();
    }

    api.send("POST", records + "?session=s&first_number=2", "{'value':'c'}").assertSuccess();

    assertThat(readValues("")).containsExactly("a", "b", "c");
  }

  @Test
  void recognizesARecordThatAnotherHolderOfTheSessionStored() {
    api.send("POST", records + "?session=s&first_number=0", "{'value':'a'}").assertSuccess();
    try (TidemarkClient client = NODE.getNode().connectNativeClient()) {
      client.openSession(logName, "s").append(1, null, new byte[]{'b'}).join();
    }

    api.send("POST", records + "?session=s&first_number=1", "[{'value':'b'},{'value':'c'}]").assertSuccess();

    assertThat(readValues("")).containsExactly("a", "b", "c");
  }

  @Test
  void appendsToALogThatWasDeletedAndCreatedAgain() {
    for (int round = 0; round < 2; round++) {
      api.send("POST", records + "?session=s&first_number=0", "{'value':'named'}").assertSuccess();
      api.send("POST", records, "{'value':'anonymous'}").assertSuccess();

      assertThat(readValues("")).containsExactly("named", "anonymous");
      api.sendWithToken("DELETE", "logs/" + logName, "").assertSuccess();
      api.createLog(logName);
    }
  }

  @Test
  void givesConcurrentRequestsTheOffsetsOfTheirOwnRecordsDespiteAnOversizedOne() {
    Map<Integer, String> valuesByOffset = new ConcurrentHashMap<>();
    String oversized = "[{'value':'absent'},{'value':'" + "x".repeat((1 << 20) + 1) + "'}]";
    try (ExecutorService executor = Executors.newFixedThreadPool(8)) {
      IntStream.range(0, 60).mapToObj(index -> CompletableFuture.runAsync(() -> {
        if (index % 20 == 10) {
          api.send("POST", records, oversized).assertFailure(413, "RECORD_TOO_LARGE");
        }
        JsonNode result = api.send("POST", records, "{'value':'v" + index + "'}").assertSuccess().getJson();
        valuesByOffset.put(result.at("/records/0/offset").asInt(), "v" + index);
      }, executor)).toList().forEach(CompletableFuture::join);
    }

    assertThat(readValues("")).hasSize(60).containsExactlyElementsOf(new TreeMap<>(valuesByOffset).values());
  }

  @ParameterizedTest
  @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
      {'vaule':'x'}                       | INVALID_ARGUMENT  | record 2: unknown field 'vaule'
      {'value':{'a':1}}                   | INVALID_ARGUMENT  | expected a string in value
      {'value':'\\ud800'}                 | INVALID_ARGUMENT  | surrogate
      {'value':'a','value_base64':'YQ=='} | INVALID_ARGUMENT  | both
      {'value_base64':'*'}                | INVALID_ARGUMENT  | base64
      {'headers':[{'value':'a'}]}         | INVALID_ARGUMENT  | has no name
      {'value':'a','value':'b'}           | MALFORMED_REQUEST | Duplicate
      [{'value':'a'}                      | MALFORMED_REQUEST | end-of-input
      """)
  void storesNothingOfABodyWithAnInvalidRecord(String record, String code, String message) {
    JsonNode failure = api.send("POST", records, "{'value':'valid'}\n" + record).assertFailure(400, code);

    assertThat(failure.get("message").asString()).contains(message);
    assertThat(readValues("")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"UTF-8, c080", "UTF-8, eda0bdedb880", "UTF-16BE, d8000061", "UTF-16LE, 00dc"})
  void refusesABodyWhoseEncodingIsInvalid(Charset charset, String invalidHex) {
    byte[] invalidBytes = HexFormat.of().parseHex(invalidHex);
    Map.of(records, "{\"value\":\"", "logs/" + logName + "/consumers", "{\"name\":\"c\",\"from\":0,\"owner\":\"")
        .forEach((path, prefix) -> {
          var body = new ByteArrayOutputStream();
          List.of(prefix.getBytes(charset), invalidBytes, "\"}".getBytes(charset)).forEach(body::writeBytes);

          api.send("POST", path, "application/json", body.toByteArray()).assertFailure(400, "MALFORMED_REQUEST");
        });

    assertThat(readValues("")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"UTF-8, true", "UTF-16BE, true", "UTF-16BE, false", "UTF-16LE, true", "UTF-16LE, false"})
  void acceptsAValidBodyInUtf16OrWithAByteOrderMark(Charset charset, boolean hasByteOrderMark) {
    String body = (hasByteOrderMark ? "\uFEFF" : "") + "{\"value\":\"é😀\"}";

    api.send("POST", records, "application/json", body.getBytes(charset)).assertSuccess();

    assertThat(readValues("")).containsExactly("é😀");
  }

  @Test
  void refusesAnUnpairedSurrogateInATextOrAHeaderName() {
    api.send("POST", "logs/" + logName + "/consumers", "{'name':'c','from':0,'owner':'\\ud800'}").assertFailure(400,
        "INVALID_ARGUMENT");
    api.send("POST", "logs/" + logName + "/consumers", "{'name':'c','from':0,'owner':'😀'}").assertSuccess();
    assertThatThrownBy(() -> NewRecord.of(null, new byte[0]).withHeader("a\uDC00", null))
        .hasMessageContaining("surrogate");
  }

  @Test
  void readerFromAFutureTimeStartsAtTheFirstRecordAppendedAfterIt() throws InterruptedException {
    try (TidemarkClient client = NODE.getNode().connectNativeClient();
        AppendSession session = client.openSession(logName)) {
      Instant startTime = Instant.now().plusMillis(500);
      try (LogReader reader = client.openReader(logName, ReadOptions.fromTime(startTime).follow(true));
          LogReader distantReader =
              client.openReader(logName, ReadOptions.fromTime(startTime.plusSeconds(86_400)).follow(true))) {
        long lastOffset;
        do {
          Thread.sleep(50);
          lastOffset = session.append(null, new byte[1]).join();
        } while (client.getAdmin().findOffset(logName, startTime) > lastOffset);

        assertThat(pollOffsets(distantReader, lastOffset)).isEmpty();
        assertThat(pollOffsets(reader, lastOffset)).isNotEmpty().isEqualTo(
            LongStream.rangeClosed(client.getAdmin().findOffset(logName, startTime), lastOffset).boxed().toList());
      }
    }
  }

  private static List<Long> pollOffsets(LogReader reader, long lastOffset) {
    List<Long> offsets = new ArrayList<>();
    while (reader.getNextOffset() <= lastOffset) {
      reader.poll(Duration.ofSeconds(1)).forEach(record -> offsets.add(record.offset()));
    }
    return offsets;
  }

  @Test
  void storesNothingOfABodyThatIsCutOff() throws IOException {
    try (Socket socket = NODE.getNode().sendRaw("POST /api/v1/" + records + " HTTP/1.1\nHost: localhost\n"
        + "Content-Type: application/x-ndjson\nContent-Length: 100\n\n{\"value\":\"a\"}\n")) {
      socket.shutdownOutput();
      socket.getInputStream().readAllBytes();
    }
    api.send("POST", records, "{'value':'b'}").assertSuccess();

    assertThat(readValues("")).containsExactly("b");
  }

  @Test
  void refusesABodyAboveTheLimitsBeforeItIsSent() throws IOException {
    assertThat(NODE.getNode().exchangeRaw("POST /api/v1/" + records + " HTTP/1.1\nHost: localhost\n"
        + "Content-Type: application/json\nContent-Length: 40000000\nExpect: 100-continue\n\n"))
        .startsWith("HTTP/1.1 413").contains("LIMIT_EXCEEDED");
    api.send("POST", records, "{}".repeat(100_001)).assertFailure(413, "LIMIT_EXCEEDED");
  }

  @Test
  void namesTheFirstRecordThatAFullLogRefused() {
    api.sendWithToken("PATCH", "logs/" + logName + "/settings", "{'settings':{'max-bytes':'2MiB'}}").assertSuccess();

    JsonNode failure = api.send("POST", records, ("{'value':'" + "x".repeat(10_000) + "'}").repeat(300))
        .assertFailure(507, "DISK_FULL");

    assertThat(failure.get("definitely_absent").asBoolean()).isTrue();
    assertThat(readValues("")).hasSize(failure.get("line").asInt() - 1);
  }

  @Test
  void readsFromAnOffsetATimeOrACheckpoint() {
    api.send("POST", records, "[{'value':'a'},{'value':'b'},{'value':'c'}]").assertSuccess();
    api.send("POST", "logs/" + logName + "/consumers", "{'name':'c','from':2}").assertSuccess();

    assertThat(readValues("?from=1&limit=1")).containsExactly("b");
    assertThat(readValues("?from=end")).isEmpty();
    assertThat(readValues("?from_time=1h&local&node=1")).containsExactly("a", "b", "c");
    assertThat(readValues("?from_time=2999-01-01T00:00:00Z")).isEmpty();
    assertThat(readValues("?consumer=c")).containsExactly("c");
    api.get(records + "?from=1&consumer=c").assertFailure(400, "INVALID_ARGUMENT");
    api.get(records + "?from_time=-999999999-01-01T00:00:00Z").assertFailure(400, "INVALID_ARGUMENT");
    api.get(records + "?from=-1").assertFailure(400, "INVALID_ARGUMENT");
  }

  @Test
  void followsTheLogAndEndsWithAnErrorLineAndAnIncompleteTransfer() throws IOException {
    InputStream body = api
        .exchange("GET", records + "?follow", "", new byte[0], HttpResponse.BodyHandlers.ofInputStream()).body();
    try (var lines = new BufferedReader(new InputStreamReader(body, StandardCharsets.UTF_8))) {
      api.send("POST", records, "{'value':'later'}").assertSuccess();
      assertThat(lines.readLine()).contains("\"value\":\"later\"");
    }
    try (Socket socket = NODE.getNode().sendRaw("GET /api/v1/" + records + "?follow HTTP/1.1\nHost: localhost\n\n")) {
      assertThat(socket.getInputStream().read()).isEqualTo('H');
      api.sendWithToken("DELETE", "logs/" + logName, "").assertSuccess();

      assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
          .contains("{\"error\":\"UNKNOWN_LOG\"").doesNotEndWith("0\r\n\r\n");
    }
  }

  @Test
  void keepsAliveAndStreamsWithoutChunksForAnHttp10Client() throws IOException {
    api.send("POST", records, "{'value':'a'}").assertSuccess();
    String version = " HTTP/1.0\nHost: localhost\nConnection: keep-alive\n\n";

    String responses = NODE.getNode()
        .exchangeRaw("GET /api/v1/cluster" + version + "GET /api/v1/" + records + "?follow&limit=1" + version);

    assertThat(responses).containsSubsequence("connection: keep-alive", "cluster_id", "\r\n\r\n{\"offset\":0")
        .doesNotContain("chunked");
  }

  @Test
  void resetsTheConnectionOfAnHttp10StreamThatFails() throws IOException {
    try (Socket socket = NODE.getNode().sendRaw("GET /api/v1/" + records + "?follow HTTP/1.0\nHost: localhost\n\n")) {
      assertThat(socket.getInputStream().read()).isEqualTo('H');
      api.sendWithToken("DELETE", "logs/" + logName, "").assertSuccess();

      assertThatThrownBy(socket.getInputStream()::readAllBytes).isInstanceOf(SocketException.class);
    }
  }

  private List<String> readValues(String query) {
    return api.get(records + query).assertSuccess().getLines().stream().map(line -> line.get("value").asString())
        .toList();
  }

  private static List<LogRecord> readRecords(TidemarkClient client, String name) {
    List<LogRecord> result = new ArrayList<>();
    try (LogReader reader = client.openReader(name, ReadOptions.fromFloor())) {
      while (!reader.isAtEnd()) {
        reader.poll(Duration.ofSeconds(1)).forEach(result::add);
      }
    }
    return result;
  }

  @Test
  void storesOneOfTheRequestsThatRaceWithOneCondition() {
    try (TidemarkClient client = NODE.getNode().connectNativeClient()) {
      client.getAdmin().updateSettings(logName, Map.of("key-conditions", "true"));
    }
    String refund = "[{'key':'payment-1','value':'refund'},{'value':'notice'}]";
    List<CompletableFuture<JsonNode>> answers = IntStream.range(0, 8).mapToObj(_ -> CompletableFuture.supplyAsync(
        () -> api.send("POST", records + "?if_key_unchanged_since=0", refund).getJson())).toList();

    assertThat(answers.stream().map(answer -> answer.join().path("error").asString("stored")))
        .containsOnlyOnce("stored").containsOnly("stored", "CONDITION_FAILED");
    assertThat(readValues("")).containsExactly("refund", "notice");
  }

  @Test
  void deduplicatesARetryBeforeItChecksTheCondition() {
    String numbered = records + "?session=s&first_number=0&if_end=";
    api.send("POST", numbered + 1, "[{'value':'a'},{'value':'b'}]").assertFailure(409, "CONDITION_FAILED");
    api.send("POST", numbered + 0, "[{'value':'a'},{'value':'b'}]").assertSuccess();
    api.send("POST", numbered + 0, "[{'value':'a'},{'value':'b'}]").assertSuccess();
    api.send("POST", numbered + 2, "[{'value':'a'},{'value':'b'},{'value':'c'}]").assertFailure(409, "NUMBER_CONFLICT");
    api.send("POST", records + "?atomic", "{'value':'x'}".repeat(1001)).assertFailure(413, "LIMIT_EXCEEDED");
    api.send("POST", records + "?if_key_unchanged_since=0", "{'key':'k'}").assertFailure(400, "INVALID_ARGUMENT");

    assertThat(readValues("")).containsExactly("a", "b");
  }

  @Test
  void reportsARefusalAsDefiniteInAPooledNamedSession() {
    String numbered = records + "?session=s&if_end=0&first_number=";
    api.send("POST", numbered + 0, "{'value':'a'}").assertSuccess();

    api.send("POST", numbered + 1, "{'value':'b'}").assertFailure(409, "CONDITION_FAILED");
  }
}
