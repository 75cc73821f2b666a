package io.tidemark.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/** The routes behind the console's list and charts. */
class LogOverviewTest {
  @RegisterExtension
  static final SharedNode NODE = new SharedNode();

  private final ApiClient api = NODE.getApi();

  @Test
  void selectsPartitionsInNumericOrder() {
    api.send("POST", "logs", "{'log':'numbered','partitions':12,'settings':{'max-bytes':'8MiB'}}").assertSuccess();
    api.createLog("numbered-other");
    assertThat(listNames("name=numbered"))
        .isEqualTo(IntStream.range(0, 12).mapToObj(index -> "numbered:" + index).toList());
    assertThat(listNames("search=numbered&after=numbered:9")).containsExactly("numbered:10", "numbered:11",
        "numbered-other");
  }

  @Test
  void selectsLogsByNodeAndId() {
    api.createLog("selected");
    api.createLog("selected-other");
    assertThat(listNames("search=selected&node=1")).hasSize(2);
    assertThat(listNames("search=selected&node=2")).isEmpty();
    long logId = api.get("logs/selected").getJson().get("log_id").asLong();
    for (String path : List.of("status", "retention")) {
      assertThat(api.get(path + "?ids=999999," + logId).assertSuccess().getLines())
          .extracting(line -> line.get("log_id").asLong()).containsExactly(logId);
    }
    assertThat(api.get("status?ids=1,x").assertFailure(400, "INVALID_ARGUMENT").get("message").asString())
        .contains("ids", "'x'");
  }

  @Test
  @Tag("long")
  @Timeout(60)
  void historyCountsEveryAppendOnce() {
    api.createLog("charted");
    api.send("POST", "logs/charted/consumers", "{'name':'reader','from':0}").assertSuccess();
    while (listPoints().isEmpty()) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
    }
    for (int index = 0; index < 20; index++) {
      api.send("POST", "logs/charted/records", "[{'value':'a'},{'value':'b'}]").assertSuccess();
    }
    while (listPoints().getLast().at("/consumer_lags/0/lag_records").asLong(0) < 40) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
    }
    List<JsonNode> points = listPoints();
    assertThat(points.stream().mapToDouble(point -> 5 * point.get("records_per_second").asDouble()).sum())
        .isBetween(32.0, 48.0);
    assertThat(points.stream().mapToLong(point -> point.at("/latency/batch_count").asLong(0)).sum())
        .isBetween(20L, 40L);
    api.get("logs/absent/history").assertFailure(404, "UNKNOWN_LOG");
  }

  private List<JsonNode> listPoints() {
    return api.get("logs/charted/history?from_time=5m").assertSuccess().getJson().get("points").valueStream().toList();
  }

  private List<String> listNames(String query) {
    return api.get("logs?" + query).assertSuccess().getJson().valueStream().map(log -> log.get("name").asString())
        .toList();
  }
}
