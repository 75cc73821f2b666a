package io.tidemark.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

class FiltersAndShardsTest {
  @RegisterExtension
  static final SharedNode NODE = new SharedNode();

  private static final int RECORD_COUNT = 100;

  private final ApiClient api = NODE.getApi();
  private final String logPath = "logs/" + NODE.createLog();

  /** Polls as docs/reference/http.md describes. */
  private final class Instance {
    final String path;
    String state = "";
    List<Integer> shards = List.of();

    Instance(String path) {
      this.path = path;
    }

    List<Long> pollOffsets(String fields) {
      List<JsonNode> lines = api.send("POST", path + "/consumers/indexer/join",
          "{'instance':'" + state + "'" + fields + "}").assertSuccess().getLines();
      state = lines.getLast().get("instance").asString();
      shards = lines.getLast().get("shards").valueStream().map(JsonNode::asInt).toList();
      return lines.subList(0, lines.size() - 1).stream().map(line -> line.get("offset").asLong()).toList();
    }
  }

  @Test
  void advancesTheCheckpointOfAConsumerWithoutMatches() {
    appendRecords();
    api.send("POST", logPath + "/consumers", "{'name':'exporter','from':0,'key':'absent'}").assertSuccess();

    List<JsonNode> lines = api.get(logPath + "/records?consumer=exporter&progress").assertSuccess().getLines();
    assertThat(lines).noneMatch(line -> line.has("offset"));
    api.send("POST", logPath + "/consumers/exporter/checkpoint", "{'offset':" + lines.getLast().get("next_offset")
        + ",'position_token':" + lines.getLast().get("position_token") + "}").assertSuccess();

    assertThat(listCheckpoints()).containsExactly((long) RECORD_COUNT);
  }

  @Test
  void reportsNoProgressBeyondTheLimit() {
    appendRecords();

    List<JsonNode> lines = api.get(logPath + "/records?key=key-3&limit=2&progress").assertSuccess().getLines();

    assertThat(lines).filteredOn(line -> line.has("offset")).extracting(line -> line.get("offset").asInt())
        .containsExactly(3, 13);
    assertThat(lines.getLast().get("next_offset").asInt()).isBetween(14, 23);
  }

  @Test
  void namesTheMalformedPartOfAFilter() {
    assertThat(api.get(logPath + "/records?shard=4/4").assertFailure(400, "INVALID_ARGUMENT").toString())
        .contains("of 4 is invalid");
    assertThat(api.get(logPath + "/records?header=type").assertFailure(400, "INVALID_ARGUMENT").toString())
        .contains("NAME=VALUE");
  }

  @Test
  void filtersByAKeyOfUnescapedUtf8() throws IOException {
    api.send("POST", logPath + "/records", "{'key':'Müller','value':'match'}").assertSuccess();

    try (var socket = new Socket(InetAddress.getLoopbackAddress(), NODE.getNode().getHttpAddress().port())) {
      socket.getOutputStream().write(("GET /api/v1/" + logPath + "/records?key=Müller HTTP/1.1\r\nHost: "
          + NODE.getNode().getHttpAddress() + "\r\nConnection: close\r\n\r\n").getBytes(StandardCharsets.UTF_8));

      assertThat(socket.getInputStream().readAllBytes()).asString(StandardCharsets.UTF_8).contains("\"match\"");
    }
  }

  @Test
  void acceptsTheNamesOfAShardedConsumerAndOfItsShards() {
    appendRecords();
    api.send("POST", logPath + "/consumers", "{'name':'indexer','from':0,'shards':2}").assertSuccess();
    api.sendWithToken("POST", logPath + "/consumers/indexer:1/checkpoint", "{'offset':7}").assertSuccess();
    assertThat(listCheckpoints()).containsExactly(0L, 7L);
    api.send("POST", logPath + "/consumers/indexer/rewind", "{'offset':3}").assertSuccess();
    assertThat(listCheckpoints()).containsExactly(0L, 3L);

    api.send("POST", logPath + "/consumers/indexer/evict", "{'dry_run':true}").assertSuccess();
    api.sendWithToken("POST", logPath + "/consumers/indexer/evict", "{'reason':'test'}").assertSuccess();
    assertThat(api.get(logPath + "/consumers").getJson().findValuesAsString("state"))
        .containsExactly("evicted", "evicted");
    api.sendWithToken("DELETE", logPath + "/consumers/indexer", "").assertSuccess();
    assertThat(listCheckpoints()).isEmpty();
  }

  @Test
  @Tag("long")
  void sharesShardsBetweenInstancesAndRepeatsALostResponse() {
    api.send("POST", logPath + "/consumers", "{'name':'indexer','from':0,'shards':4}").assertSuccess();
    api.send("POST", logPath + "/consumers/indexer/join", "{'instance':'x'}").assertFailure(400, "INVALID_ARGUMENT");
    Instance first = new Instance(logPath);
    Instance second = new Instance(logPath);
    waitUntil(() -> first.pollOffsets("").isEmpty() && second.pollOffsets("").isEmpty() && first.shards.size() == 2
        && second.shards.size() == 2);
    assertThat(first.shards).doesNotContainAnyElementsOf(second.shards);
    appendRecords();

    String previousState = first.state;
    List<Long> lostOffsets = first.pollOffsets(",'limit':5");
    first.state = previousState;
    List<Long> offsets = new ArrayList<>(first.pollOffsets(",'limit':5"));
    assertThat(offsets).hasSize(5).isEqualTo(lostOffsets);
    offsets.addAll(second.pollOffsets(",'limit':7"));
    second.pollOffsets(",'leave':true");
    waitUntil(() -> {
      offsets.addAll(first.pollOffsets(",'limit':30"));
      return listCheckpoints().stream().allMatch(offset -> offset == RECORD_COUNT);
    });

    assertThat(offsets).containsExactlyInAnyOrderElementsOf(LongStream.range(0, RECORD_COUNT).boxed().toList());
  }

  @Test
  void storesNoRecordOfABodyWithAnOversizedOneInAnyPartition() {
    api.send("POST", "logs", "{'log':'limited','partitions':4,'settings':{'max-bytes':'2MiB','max-record-bytes':'9'}}")
        .assertSuccess();

    api.send("POST", "logs/limited/records", "[{'key':'a'},{'key':'b','value':'oversized'},{'key':'c'},{'key':'d'}]")
        .assertFailure(413, "RECORD_TOO_LARGE");

    assertThat(api.get("logs/limited/records").assertSuccess().getLines()).isEmpty();
  }

  @Test
  @Tag("long")
  void givesEachPartitionItsTurnAndAcceptsTheStateOfManyShards() {
    int partitionCount = 4;
    api.send("POST", "logs", "{'log':'joined','partitions':4,'settings':{'max-bytes':'16MiB'}}").assertSuccess();
    api.send("POST", "logs/joined/consumers", "{'name':'indexer','from':0,'shards':512}").assertSuccess();
    Instance instance = new Instance("logs/joined");
    waitUntil(() -> instance.pollOffsets("").isEmpty() && instance.shards.size() == partitionCount * 512);
    assertThat(instance.state).hasSizeGreaterThan(64 << 10);
    IntStream.range(0, partitionCount).forEach(partition -> api
        .send("POST", "logs/joined/records?partition=" + partition, "[{'key':'a'},{'key':'a'},{'key':'a'}]")
        .assertSuccess());

    List<Long> offsets = new ArrayList<>();
    waitUntil(() -> {
      offsets.addAll(instance.pollOffsets(",'limit':1"));
      return offsets.size() == 2 * partitionCount;
    });

    assertThat(offsets).containsExactly(0L, 0L, 0L, 0L, 1L, 1L, 1L, 1L);
  }

  @Test
  void chargesUnfinishedJoinBodiesToTheMemoryOfRequests() throws IOException {
    String path = logPath + "/consumers/indexer/join";
    String body = "{'instance':'" + "!".repeat(1_000_000) + "'}";
    byte[] request = ("POST /api/v1/" + path + " HTTP/1.1\r\nHost: " + NODE.getNode().getHttpAddress()
        + "\r\nContent-Type: application/json\r\nContent-Length: " + (body.length() + 1) + "\r\n\r\n" + body)
        .getBytes(StandardCharsets.US_ASCII);
    List<Socket> sockets = new ArrayList<>();
    try {
      // The node reserves 16 bytes per byte, so the last of these has no room.
      while (16L * body.length() * (sockets.size() - 1) <= NODE.getNode().getResources().getHttpRequestBytes()) {
        sockets.add(new Socket(InetAddress.getLoopbackAddress(), NODE.getNode().getHttpAddress().port()));
        sockets.getLast().getOutputStream().write(request);
      }
      waitUntil(() -> sockets.stream().anyMatch(FiltersAndShardsTest::hasResponse));
      assertThat(sockets.stream().filter(FiltersAndShardsTest::hasResponse).findFirst().orElseThrow().getInputStream()
          .readNBytes(12)).asString(StandardCharsets.US_ASCII).isEqualTo("HTTP/1.1 503");
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
    waitUntil(() -> api.send("POST", path, body).text().contains("is not the state"));
    assertThat(api.send("POST", path, "[" + "{},".repeat(300_000) + "{}]").text()).contains("Token count");
  }

  private static boolean hasResponse(Socket socket) {
    try {
      return socket.getInputStream().available() > 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void appendRecords() {
    api.send("POST", logPath + "/records", IntStream.range(0, RECORD_COUNT)
        .mapToObj(index -> "{'key':'key-" + index % 10 + "'}").collect(Collectors.joining(",", "[", "]")))
        .assertSuccess();
  }

  private List<Long> listCheckpoints() {
    return api.get(logPath + "/consumers").getJson().valueStream()
        .map(consumer -> consumer.get("checkpoint_offset").asLong()).toList();
  }

  private static void waitUntil(BooleanSupplier condition) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(Duration.ofSeconds(60));
    }
  }
}
