package io.tidemark.http.metrics;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmBufferPoolMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Exemplars;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.tidemark.api.JsonObject;
import io.tidemark.core.consensus.ReplicaEvent;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.model.ProxyInfo;
import io.tidemark.server.Node;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.metrics.KafkaRefusal;
import io.tidemark.server.metrics.LatencyHistogram;
import io.tidemark.server.metrics.Meters;
import io.tidemark.server.metrics.ReplicaSample;
import io.tidemark.server.quota.UserUsage;
import io.tidemark.server.security.ConnectionLimiter;
import io.tidemark.server.security.NodeSecurity;
import io.tidemark.transport.tls.TlsContext;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Writes all metrics of a node. The Prometheus library is loaded with this class, at the first scrape. */
final class NodeMetrics {
  static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

  /** These have a series from the start, so that a rate sees their first increase. */
  private static final Set<ErrorCode> COMMON_REFUSALS = Set.of(ErrorCode.NOT_LEADER, ErrorCode.OVERLOADED,
      ErrorCode.DISK_FULL);
  private static final PrometheusRegistry PROCESS_REGISTRY = createProcessRegistry();

  private NodeMetrics() {}

  static void writeMetrics(OutputStream output, NodeConfig config, Meters meters, Node node,
      List<ReplicaSample> samples) throws IOException {
    List<MetricSnapshot> metrics = new ArrayList<>();
    PROCESS_REGISTRY.scrape().forEach(metrics::add);
    collectNode(config, metrics::add);
    collectMeters(meters, metrics::add);
    collectSecurity(node.getSecurity(), metrics::add);
    collectUsers(node.getSecurity().getQuotas().listUsages(), metrics::add);
    collectReadTier(node, metrics::add);
    ReplicaMetrics.collectGauges(samples, metrics::add);
    PrometheusTextFormatWriter.create().write(output, new MetricSnapshots(metrics));
  }

  private static void collectNode(NodeConfig config, Consumer<MetricSnapshot> sink) throws IOException {
    new GaugeFamilies<>(List.of(config), _ -> Labels.of("cluster_id", config.clusterId(), "node_id",
        Integer.toString(config.nodeId()), "rack", config.getOwnNode().rack()), sink)
        .addGauge("tidemark_node_info", "1, with the node's identity as labels.", _ -> 1);
    FileStore disk = Files.getFileStore(config.dataDirectory());
    long sizeBytes = disk.getTotalSpace();
    long freeBytes = disk.getUsableSpace();
    new GaugeFamilies<>(List.of(disk), _ -> Labels.EMPTY, sink)
        .addGauge("tidemark_disk_size_bytes", "The size of the data directory's file system.", _ -> sizeBytes)
        .addGauge("tidemark_disk_free_bytes", "The free space of the data directory's file system.", _ -> freeBytes);
  }

  private static void collectSecurity(NodeSecurity security, Consumer<MetricSnapshot> sink) {
    sink.accept(createCounter("tidemark_refused_requests", "The failed authentications and denied requests.",
        Map.of(Labels.EMPTY, security.getRefusalCount())));
    double expirySeconds = security.getTls().flatMap(TlsContext::getCertificate)
        .map(certificate -> (double) certificate.getNotAfter().toInstant().getEpochSecond())
        .orElse(Double.POSITIVE_INFINITY);
    new GaugeFamilies<>(List.of(security.getConnectionLimiter()), _ -> Labels.EMPTY, sink)
        .addGauge("tidemark_client_connections", "The connections that count toward max-connections.",
            ConnectionLimiter::getClientCount)
        .addGauge("tidemark_certificate_expiry_timestamp_seconds", "When the node's certificate expires.",
            _ -> expirySeconds);
  }

  private static void collectUsers(List<UserUsage> usages, Consumer<MetricSnapshot> sink) {
    new GaugeFamilies<>(usages, usage -> Labels.of("user", usage.getQuota().user()), sink)
        .addCounter("tidemark_user_append_bytes", "The batches that a user has sent, after any delay.",
            usage -> (double) usage.getAppends().getTransferredBytes())
        .addCounter("tidemark_user_read_bytes", "The batches that were sent to a user.",
            usage -> (double) usage.getReads().getTransferredBytes())
        .addCounter("tidemark_user_append_throttled_seconds", "The waits of a user's connections for its quota.",
            usage -> usage.getAppends().getThrottledNanos() / 1e9)
        .addCounter("tidemark_user_read_throttled_seconds", "The waits of a user's subscriptions for its quota.",
            usage -> usage.getReads().getThrottledNanos() / 1e9)
        .addCounter("tidemark_user_refused_connections", "The connections that exceeded a user's quota.",
            usage -> (double) usage.getRefusedConnectionCount())
        .addGauge("tidemark_user_connections", "The open connections of a user.",
            usage -> (double) usage.getConnectionCount());
  }

  private static void collectReadTier(Node node, Consumer<MetricSnapshot> sink) {
    new GaugeFamilies<>(List.of(node.getResources().getReaderEgress()), _ -> Labels.EMPTY, sink)
        .addGauge("tidemark_reader_limit_bytes_per_second",
            "What the node sends to readers at most, to protect appends.",
            egress -> egress.findLimit().orElse(Double.POSITIVE_INFINITY));
    List<ProxyInfo> proxies = node.listProxies();
    Function<ProxyInfo, Labels> getProxyLabels =
        proxy -> Labels.of("proxy", proxy.address().toString(), "proxy_rack", proxy.rack());
    new GaugeFamilies<>(proxies, getProxyLabels, sink).addGauge("tidemark_proxy_up",
        "Whether the announcements of a read proxy arrive.", proxy -> proxy.silentMillis() == 0 ? 1 : 0);
    new GaugeFamilies<>(proxies.stream().filter(proxy -> proxy.silentMillis() == 0).toList(), getProxyLabels, sink)
        .addGauge("tidemark_proxy_readers", "The readers of a read proxy.", ProxyInfo::readerCount)
        .addGauge("tidemark_proxy_reader_lag_records", "How far the slowest reader of a read proxy is behind.",
            proxy -> proxy.usage().readers().stream().mapToDouble(ProxyInfo.ReaderLag::lagRecords).max().orElse(0))
        .addGauge("tidemark_proxy_cache_memory_bytes", "The memory of a read proxy's cache.",
            proxy -> (double) proxy.usage().memoryBytes())
        .addGauge("tidemark_proxy_cache_disk_bytes", "The disk space that a read proxy uses for late readers.",
            proxy -> (double) proxy.usage().diskBytes())
        .addGauge("tidemark_proxy_lag_records", "The most committed records of any log that a read proxy lacks.",
            proxy -> (double) proxy.lagRecords())
        .addGauge("tidemark_proxy_staleness_seconds",
            "The longest time for which a read proxy has heard nothing of a log.",
            proxy -> proxy.stalenessMillis() / 1e3);
  }

  private static void collectMeters(Meters meters, Consumer<MetricSnapshot> sink) {
    sink.accept(convertHistogram("tidemark_flush_latency_seconds",
        "The time from a replica's request for a flush to its completion.", meters.getFlushLatency()));
    sink.accept(convertHistogram("tidemark_commit_latency_seconds",
        "The time from a batch's arrival at the leader to its acknowledgement.", meters.getCommitLatency()));
    sink.accept(createCounter("tidemark_elections_started", "The campaigns that passed their pre-vote.",
        Map.of(Labels.EMPTY, meters.getEventCount(ReplicaEvent.CAMPAIGN_STARTED))));
    sink.accept(createCounter("tidemark_elections_won", "The campaigns that made a replica of this node the leader.",
        Map.of(Labels.EMPTY, meters.getEventCount(ReplicaEvent.ELECTED))));
    sink.accept(createCounter("tidemark_replica_events", "The changes of role and history that the node's log reports.",
        Arrays.stream(ReplicaEvent.values()).collect(
            Collectors.toMap(event -> Labels.of("event", JsonObject.formatEnum(event)), meters::getEventCount))));
    sink.accept(createCounter("tidemark_relayed_bytes", "The entries that reached this node through another follower.",
        Map.of(Labels.EMPTY, meters.getRelayedBytes())));
    sink.accept(createCounter("tidemark_kafka_refusals", "The refusals that a Kafka client may not report.",
        Arrays.stream(KafkaRefusal.values()).collect(
            Collectors.toMap(kind -> Labels.of("kind", JsonObject.formatEnum(kind)), meters::getKafkaRefusalCount))));
    sink.accept(createCounter("tidemark_refused_batches", "The batches that were answered with an error code.",
        Arrays.stream(ErrorCode.values())
            .filter(code -> COMMON_REFUSALS.contains(code) || meters.getRefusalCount(code) > 0)
            .collect(Collectors.toMap(code -> Labels.of("code", code.name()), meters::getRefusalCount))));
  }

  private static MetricSnapshot createCounter(String name, String help, Map<Labels, Long> counts) {
    CounterSnapshot.Builder counter = CounterSnapshot.builder().name(name).help(help);
    counts.forEach((labels, count) -> counter
        .dataPoint(CounterDataPointSnapshot.builder().labels(labels).value(count.doubleValue()).build()));
    return counter.build();
  }

  private static MetricSnapshot convertHistogram(String name, String help, LatencyHistogram histogram) {
    double[] bounds = IntStream.range(0, LatencyHistogram.BUCKET_COUNT)
        .mapToDouble(LatencyHistogram::getUpperBoundSeconds).toArray();
    return HistogramSnapshot.builder().name(name).help(help)
        .dataPoint(new HistogramDataPointSnapshot(ClassicHistogramBuckets.of(bounds, histogram.copyCounts()),
            histogram.getSumNanos() / 1e9, Labels.EMPTY, Exemplars.EMPTY, 0))
        .build();
  }

  private static PrometheusRegistry createProcessRegistry() {
    var registry = new PrometheusRegistry();
    ProcessMetrics.builder().register(registry);
    JvmMemoryMetrics.builder().register(registry);
    JvmBufferPoolMetrics.builder().register(registry);
    JvmGarbageCollectorMetrics.builder().register(registry);
    return registry;
  }
}
