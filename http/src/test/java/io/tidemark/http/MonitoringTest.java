package io.tidemark.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.config.ProxyConfig;
import io.tidemark.server.metrics.LatencyHistogram;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

class MonitoringTest {
  @RegisterExtension
  static final SharedNode NODE = new SharedNode();

  private static final Path HOME = Path.of(System.getProperty("tidemark.home"));

  private final ApiClient api = NODE.getApi();

  @Test
  void exportsWatermarksLagAndLatenciesThatFollowTheLog() {
    String logName = NODE.createLog();
    String log = "logs/" + logName;
    String label = "{log=\"" + logName + "\"}";
    Map<String, Double> before = scrapeMetrics();
    api.send("POST", log + "/records", "{'value':'record'}".repeat(10)).assertSuccess();
    api.send("POST", log + "/consumers", "{'name':'indexer','from':4}").assertSuccess();
    api.sendWithToken("POST", log + "/external-snapshots", "{'offset':8,'uri':'file:/s'}").assertSuccess();
    api.sendWithToken("POST", log + "/retention/trim", "{'to':3}").assertSuccess();

    Map<String, Double> after = scrapeMetrics();

    assertThat(after).containsEntry("tidemark_replica_durable_offset" + label, 10.0)
        .containsEntry("tidemark_replica_commit_offset" + label, 10.0)
        .containsEntry("tidemark_replica_visible_offset" + label, 10.0)
        .containsEntry("tidemark_replica_floor_offset" + label, 3.0)
        .containsEntry("tidemark_log_healthy_voters" + label, 1.0)
        .containsEntry("tidemark_consumer_lag_records{consumer=\"indexer\",log=\"" + logName + "\"}", 6.0);
    assertThat(after.get("tidemark_log_pinned_bytes" + label)).isPositive();
    assertThat(after.get("tidemark_log_time_until_refusal_seconds" + label)).isPositive();
    assertThat(after.get("tidemark_elections_won_total")).isGreaterThanOrEqualTo(2);
    for (String name : List.of("tidemark_flush_latency_seconds_sum", "tidemark_commit_latency_seconds_count")) {
      assertThat(after.get(name)).as(name).isGreaterThan(before.get(name));
    }
  }

  @Test
  void alertsAndDocumentationNameTheExportedMetrics() throws IOException {
    NODE.createArchivedLog("archived");
    api.send("POST", "logs/" + NODE.createLog() + "/consumers", "{'name':'indexer','from':0}").assertSuccess();
    String metrics;
    try (var _ = NODE.getNode().startProxy(NODE.getNode().createProxyConfig(Map.of()))) {
      metrics = api.get("/metrics").text();
    }
    String alerts = Files.readString(HOME.resolve("conf/prometheus/alerts.yml"));
    String metricsPage = Files.readString(HOME.resolve("docs/reference/metrics.md"));
    String runbooks = Files.readString(HOME.resolve("docs/guide/monitoring.md"));

    assertThat(findAll("(tidemark_\\w+)", metrics)).containsAll(findAll("(tidemark_\\w+)", alerts));
    assertThat(findAll("`(tidemark_\\w+)`", metricsPage)).isEqualTo(findAll("# TYPE (tidemark_\\w+)", metrics));
    assertThat(findAll("### (Tidemark\\w+)", runbooks)).isNotEmpty().isEqualTo(findAll("alert: (\\w+)", alerts));
  }

  @Test
  void listsProxiesAndRefusesToReadThroughOtherAddress() throws IOException {
    String path = "/api/v1/logs/" + NODE.createLog() + "/records?proxy=";
    try (var _ = NODE.getNode().startProxy(NODE.getNode().createProxyConfig(Map.of()))) {
      JsonNode proxies = api.get("/api/v1/proxies").assertSuccess().getJson();

      assertThat(proxies.get(0).get("rack").asString()).isEqualTo("a");
      assertThat(api.get(path + NODE.getNode().getHttpAddress()).assertFailure(503, "UNREACHABLE").get("message")
          .asString()).contains("is not listed as a read proxy");
    }
  }

  @Test
  void readThroughAProxyIsRetriableUntilItHasAnnouncedItself(@TempDir Path directory) throws IOException {
    try (var node = new TestNode(directory, Map.of(), true)) {
      ApiClient nodeApi = node.createApiClient();
      nodeApi.createLog("orders");
      ProxyConfig config = node.createProxyConfig(Map.of());
      String path = "/api/v1/logs/orders/records?proxy=" + config.address();

      nodeApi.get(path).assertFailure(503, "UNREACHABLE");
      try (var _ = node.startProxy(config)) {
        nodeApi.get(path).assertSuccess();
      }
    }
  }

  @Test
  void isReadyOnlyOnceItsReplicasServe(@TempDir Path directory) throws IOException {
    NODE.createLog();
    assertThat(api.get("/ready").assertSuccess().getJson().get("replica_count").asInt()).isGreaterThan(1);

    try (var emptyNode = new TestNode(directory, Map.of(), false)) {
      assertThat(emptyNode.createApiClient().get("/ready").status()).isEqualTo(503);
      assertThat(emptyNode.createApiClient().get("/metrics").text()).doesNotContain("state=\"active\"")
          .contains("tidemark_replica_leader_id{log=\"tidemark.metadata\"} 0");
    }
  }

  @ParameterizedTest
  @CsvSource({"0,0", "64000,0", "64001,1", "128000,1", "128001,2", "16777216000,18", "16777216001,19"})
  void countsADurationInTheFirstBucketThatCoversIt(long nanos, int expectedIndex) {
    var histogram = new LatencyHistogram();
    histogram.addDuration(nanos);

    assertThat(histogram.copyCounts()[expectedIndex]).isEqualTo(1);
    assertThat(LatencyHistogram.getUpperBoundSeconds(expectedIndex)).isGreaterThanOrEqualTo(nanos / 1e9);
  }

  private Map<String, Double> scrapeMetrics() {
    return api.get("/metrics").assertSuccess().text().lines().filter(line -> line.startsWith("tidemark_"))
        .map(line -> line.replace(" +Inf", " Infinity").split(" "))
        .collect(Collectors.toMap(fields -> fields[0], fields -> Double.valueOf(fields[1])));
  }

  private static Set<String> findAll(String regex, String text) {
    return Pattern.compile(regex).matcher(text).results().map(match -> match.group(1))
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
