package io.tidemark.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.TidemarkClient;
import io.tidemark.http.routing.MediaTypes;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;
class AdministrationTest {
  @RegisterExtension
  static final SharedNode NODE = new SharedNode();

  private final ApiClient api = NODE.getApi();
  private final String logName = NODE.createLog();
  private final String log = "logs/" + logName;

  @Test
  void deletesASessionNameWithADecision() {
    String append = log + "/records?session=import&first_number=0";
    api.send("POST", append, "{}{}").assertSuccess();
    JsonNode session = api.get(log + "/sessions").getJson().get(0);
    assertThat(session.get("last_number").asLong()).isEqualTo(1);
    assertThat(session.get("owner").asString()).isNotEmpty();
    String deletion =
        log + "/sessions/import?reason=retired&position_token=" + api.getPositionToken(logName, "") + "&session_id=";
    long sessionId = session.get("session_id").asLong();

    api.send("DELETE", log + "/sessions/import?reason=retired", "").assertFailure(400, "INVALID_ARGUMENT");
    api.send("DELETE", deletion + (sessionId + 1), "").assertFailure(404, "UNKNOWN_SESSION");
    api.send("DELETE", deletion + sessionId, "").assertSuccess();

    assertThat(api.get(log + "/sessions").getJson()).isEmpty();
    assertThat(api.get(log + "/decisions").text()).contains("session deleted at number 1: retired");
    api.send("POST", log + "/records?session=import&first_number=2", "{}").assertFailure(409, "NUMBER_GAP");
    assertThat(api.send("POST", append, "{}").getJson().at("/records/0/offset").asLong()).isEqualTo(2);
  }

  @Test
  void checkpointAtZeroReportsTheFirstOffset() {
    String later = log + "-later";
    api.send("POST", "logs", "{'log':'" + logName + "-later','first_offset':70,'settings':{'max-bytes':'1MiB'}}")
        .assertSuccess();
    api.send("POST", later + "/consumers", "{'name':'indexer','from':'floor'}").assertSuccess();

    assertThat(api.sendWithToken("POST", later + "/consumers/indexer/checkpoint", "{'offset':0}").getJson()
        .get("checkpoint_offset").asLong()).isEqualTo(70);
  }

  @Test
  void resumesOnlyTheSuspensionThatTheRequestNames() {
    api.send("POST", log + "/consumers", "{'name':'indexer','from':'floor'}").assertSuccess();
    JsonNode rewound = api.send("POST", log + "/consumers/indexer/rewind", "{'offset':0}").getJson();
    assertThat(rewound.get("notice").asString()).contains("tidemark consumer resume");
    long suspensionId = rewound.at("/kafka_suspension/id").asLong();

    String path = log + "/consumers/indexer/resume";
    api.send("POST", path, "{'suspension_id':" + (suspensionId - 1) + "}").assertFailure(409, "CONSUMER_FENCED");
    for (String body : List.of("{'suspension_id':" + suspensionId + "}", "{}")) {
      assertThat(api.send("POST", path, body).getJson().get("kafka_suspension").isNull()).isTrue();
    }
  }

  @Test
  void cutsOnlyBelowCheckpointsAndSnapshotsAndExplainsIt() {
    api.send("POST", log + "/records", "{}".repeat(10)).assertSuccess();
    api.send("POST", log + "/consumers", "{'name':'indexer','from':'floor','owner':'search team'}").assertSuccess();
    api.sendWithToken("POST", log + "/consumers/indexer/checkpoint", "{'offset':6}").assertSuccess();
    api.send("POST", log + "/consumers/indexer/rewind", "{'offset':4}").assertSuccess();
    JsonNode snapshot =
        api.sendWithToken("POST", log + "/external-snapshots", "{'offset':8,'uri':'file:/s'}").getJson();

    assertThat(api.get(log + "/retention").getJson().at("/holders/0/owner").asString()).isEqualTo("search team");
    assertThat(api.trimLog(log).getJson().get("floor_offset").asLong()).isEqualTo(4);
    assertThat(api.get(log + "/records?from=3").assertFailure(410, "BELOW_FLOOR").get("snapshot_id"))
        .isEqualTo(snapshot.get("snapshot_id"));
    assertThat(api.get(log + "/retention/why?offset=3").getJson().at("/checkpoints/indexer").asLong()).isEqualTo(4);
    api.get(log + "/retention/why?offset=4").assertFailure(404, "NOT_DELETED");
    assertThat(api.get(log).getJson().at("/replicas/0/durable_offset").asLong()).isEqualTo(10);
    api.sendWithToken("DELETE", log, "").assertFailure(409, "LOG_IN_USE");
  }

  @Test
  void repeatedDeletionWithAnIdSparesANewLogOfTheName() {
    String creation = "{'log':'recreated'}";
    String deletion = "logs/recreated?log_id=" + api.send("POST", "logs", creation).getJson().get("log_id").asLong();
    api.send("DELETE", deletion, "").assertSuccess();
    api.send("POST", "logs", creation).assertSuccess();

    api.send("DELETE", deletion, "").assertFailure(404, "UNKNOWN_LOG");

    api.sendWithToken("DELETE", "logs/recreated", "").assertSuccess();
  }

  @Test
  void delayedDeletionWithoutAnIdKeepsANewLogOfTheName() throws IOException {
    try (Socket delayed = NODE.getNode()
        .sendRaw("DELETE /api/v1/" + log + " HTTP/1.1\nHost: localhost\nConnection: close\n")) {
      api.sendWithToken("DELETE", log, "").assertSuccess();
      api.send("POST", "logs", "{'log':'" + logName + "'}").assertSuccess();
      delayed.getOutputStream().write(new byte[]{'\r', '\n'});
      assertThat(delayed.getInputStream().readAllBytes()).asString().contains("position_token or log_id is required");
    }

    api.get(log).assertSuccess();
  }

  @Test
  void evictsNeitherInADryRunNorWhenThatIsMisspelled() {
    String evict = log + "/consumers/indexer/evict";
    api.send("POST", log + "/consumers", "{'name':'indexer','from':0}").assertSuccess();

    api.send("POST", evict, "{'reason':'test','dry_run':true}").assertSuccess();
    api.send("POST", evict, "{'reason':'test','dryrun':true}").assertFailure(400, "INVALID_ARGUMENT");
    api.send("POST", evict + "?dry_run=true", "{'reason':'test'}").assertFailure(400, "INVALID_ARGUMENT");
    api.send("DELETE", log + "/consumers/indexer", "{'dry_run':true}").assertFailure(400, "INVALID_ARGUMENT");
    assertThat(api.get(log + "/consumers").getJson().at("/0/state").asString()).isEqualTo("registered");

    api.sendWithToken("POST", evict, "{'reason':'test'}").assertSuccess();
    api.get(log + "/records?consumer=indexer").assertFailure(410, "CONSUMER_EVICTED");
    api.sendWithToken("DELETE", log + "/consumers/indexer", "").assertSuccess();
    assertThat(api.get(log + "/consumers").getJson()).isEmpty();
  }

  @Test
  void streamsASnapshotBothWays() {
    byte[] content = new byte[(1 << 20) + 300_001];
    new SplittableRandom(1).nextBytes(content);

    JsonNode snapshot = api
        .send("POST", log + "/snapshots?position_token=" + api.getPositionToken(logName, "") + "&offset=0&kind=ledger",
            MediaTypes.BYTES, content)
        .assertSuccess().getJson();

    assertThat(api.get(log + "/snapshots").getJson()).containsExactly(snapshot);
    assertThat(api.exchange("GET", log + "/snapshots/" + snapshot.get("snapshot_id") + "/content", "", new byte[0],
        HttpResponse.BodyHandlers.ofByteArray()).body()).isEqualTo(content);
    api.get(log + "/snapshots/999/content").assertFailure(404, "UNKNOWN_SNAPSHOT");
  }

  @Test
  void publishesNoSnapshotWithAnEmptyOrWrongChecksum() {
    String path = log + "/snapshots?position_token=" + api.getPositionToken(logName, "") + "&offset=0&sha256=";

    api.send("POST", path, MediaTypes.BYTES, new byte[1]).assertFailure(400, "INVALID_ARGUMENT");
    api.send("POST", path + "0".repeat(64), MediaTypes.BYTES, new byte[1]).assertFailure(400, "IO_ERROR");

    assertThat(api.get(log + "/snapshots").getJson()).isEmpty();
  }

  @Test
  void publishesNoSnapshotOfUnknownLengthOrWithMissingBytes() throws IOException {
    String head = "POST /api/v1/" + log + "/snapshots?position_token=" + api.getPositionToken(logName, "")
        + "&offset=0 HTTP/1.1\nHost: localhost\nConnection: close\n"
        + "Content-Type: application/octet-stream\n";
    assertThat(NODE.getNode().exchangeRaw(head + "Transfer-Encoding: chunked\n\n1\na\n0\n\n"))
        .startsWith("HTTP/1.1 411");
    try (Socket socket = NODE.getNode().sendRaw(head + "Content-Length: 10\n\nshort")) {
      socket.shutdownOutput();
      socket.getInputStream().readAllBytes();
    }
    api.send("POST", log + "/snapshots?position_token=" + api.getPositionToken(logName, "") + "&offset=0&kind=whole",
        MediaTypes.BYTES, new byte[1]).assertSuccess();

    assertThat(api.get(log + "/snapshots").getJson().findValuesAsString("kind")).containsExactly("whole");
  }

  @Test
  void returnsTheNewestDecisionsOfAChainWithArchives() {
    try (TidemarkClient client = NODE.getNode().connectNativeClient()) {
      IntStream.range(0, 150)
          .forEach(index -> client.getAdmin().updateSettings(logName, Map.of("retain-bytes", 1000 + index + "KiB")));
    }

    List<JsonNode> all = api.get(log + "/decisions").getLines();

    assertThat(all).hasSize(150);
    assertThat(api.get(log + "/decisions?last=3").getLines()).isEqualTo(all.subList(147, 150));
    assertThat(api.get(log + "/decisions?last=1000&from_id=149").getLines()).isEqualTo(all.subList(148, 150));
  }

  @Test
  void pagesThroughTheLogsThatMatchASearch() {
    List.of("paged-c", "paged-a", "paged-b").forEach(api::createLog);

    assertThat(api.get("logs?search=PAGED&after=paged-a&limit=1").getJson().findValuesAsString("name"))
        .containsExactly("paged-b");
    assertThat(api.get("retention?search=paged").getLines()).extracting(line -> line.get("log").asString())
        .containsExactlyInAnyOrder("paged-a", "paged-b", "paged-c");
  }

  @Test
  void describesTheClusterAndChangesSettings() {
    api.send("PATCH", log + "/settings", "{'settings':{'max-record-bytes':1024}}").assertSuccess();
    api.send("POST", log + "/transfer-leadership", "{'node':1}").assertSuccess();

    assertThat(api.get(log + "/settings").getJson().at("/settings/max_record_bytes").asInt()).isEqualTo(1024);
    assertThat(api.get("cluster").getJson().get("cluster_id").asString()).isEqualTo("test");
    assertThat(api.get("nodes").getJson().at("/0/up").asBoolean()).isTrue();
    assertThat(api.get("moves").assertSuccess().getJson().get("moves")).isEmpty();
  }

  @Test
  void answersBadRequestsWithAJsonErrorAndKeepsPipelinedOnesInOrder() throws IOException {
    api.get("logs/missing").assertFailure(404, "UNKNOWN_LOG");
    api.get("logs/a%2Fb").assertFailure(400, "INVALID_ARGUMENT");
    api.get("/console/..%2Fopenapi.json").assertFailure(404, "UNKNOWN_PATH");
    api.send("PUT", "logs", "{}").assertFailure(405, "METHOD_NOT_ALLOWED");
    api.send("POST", "logs", "{'log':'a'} x").assertFailure(400, "MALFORMED_REQUEST");
    api.send("POST", "logs", " ".repeat(70_000)).assertFailure(413, "LIMIT_EXCEEDED");

    assertThat(NODE.getNode().exchangeRaw("GET /api/v1/logs/first HTTP/1.1\nHost: localhost\n\n"
        + "GET /api/v1/logs/second HTTP/1.1\nHost: localhost\n\nnonsense\n\n"))
        .containsSubsequence("'first'", "'second'", "MALFORMED_REQUEST");
  }
}
