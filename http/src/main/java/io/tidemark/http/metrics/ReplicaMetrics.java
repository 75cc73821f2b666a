package io.tidemark.http.metrics;

import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.tidemark.api.JsonObject;
import io.tidemark.protocol.model.ConsumerInfo;
import io.tidemark.protocol.model.RetentionExplanation;
import io.tidemark.server.metrics.ReplicaSample;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The gauges of replicas, logs and consumers. */
final class ReplicaMetrics {
  private record LedLog(String name, ReplicaSample.LeaderView view, RetentionExplanation retention) {}

  private record LogItem<T>(String logName, T item) {}

  private ReplicaMetrics() {}

  static void collectGauges(List<ReplicaSample> replicas, Consumer<MetricSnapshot> sink) {
    List<ReplicaSample> samples = makeNamesUnique(replicas);
    collectReplicas(samples, sink);
    List<LedLog> logs = samples.stream()
        .flatMap(
            sample -> sample.leaderView().map(view -> new LedLog(sample.logName(), view, view.retention())).stream())
        .toList();
    collectLogs(logs, sink);
    collectHolders(logs, sink);
    collectArchives(logs, sink);
  }

  /** A node keeps a replica that the catalog lacks, even if another log has its name. Equal labels fail a scrape. */
  private static List<ReplicaSample> makeNamesUnique(List<ReplicaSample> samples) {
    Map<String, Long> countsByName =
        samples.stream().collect(Collectors.groupingBy(ReplicaSample::logName, Collectors.counting()));
    return samples.stream().map(sample -> countsByName.getOrDefault(sample.logName(), 0L) == 1
        ? sample
        : new ReplicaSample(sample.logId(), sample.logName() + "#" + sample.logId(), sample.status(),
            sample.leaderView()))
        .toList();
  }

  private static void collectReplicas(List<ReplicaSample> samples, Consumer<MetricSnapshot> sink) {
    new GaugeFamilies<>(samples, sample -> Labels.of("log", sample.logName()), sink)
        .addGauge("tidemark_replica_durable_offset", "The end of the records that this replica has flushed.",
            sample -> sample.status().durableOffset())
        .addGauge("tidemark_replica_commit_offset", "The end of the records known to be durable on a majority.",
            sample -> sample.status().commitOffset())
        .addGauge("tidemark_replica_visible_offset", "The end of the records that this replica serves.",
            sample -> sample.status().visibleOffset())
        .addGauge("tidemark_replica_floor_offset", "The lowest readable offset.",
            sample -> sample.status().floorOffset())
        .addGauge("tidemark_replica_lost_ranges", "The ranges of offsets that restores have given up.",
            sample -> sample.status().lostRanges().ranges().size())
        .addGauge("tidemark_replica_stored_bytes", "The size of the entries that this replica stores.",
            sample -> sample.status().usedBytes())
        .addGauge("tidemark_replica_term", "The election term.", sample -> sample.status().term())
        .addGauge("tidemark_replica_leader_id", "The leader that this replica is in contact with, or 0.",
            sample -> sample.status().leaderId())
        .addGauge("tidemark_replica_recovery_remaining_records",
            "The committed records that this replica has yet to fetch or apply.",
            sample -> (double) sample.status().lostRanges().countRecords(sample.status().visibleOffset(),
                sample.status().commitOffset()));
    new GaugeFamilies<>(samples,
        sample -> Labels.of("log", sample.logName(), "state", JsonObject.formatEnum(sample.status().state())), sink)
        .addGauge("tidemark_replica_state", "1, with the replica's present state as a label.", _ -> 1);
  }

  private static void collectLogs(List<LedLog> logs, Consumer<MetricSnapshot> sink) {
    new GaugeFamilies<>(logs, log -> Labels.of("log", log.name()), sink)
        .addGauge("tidemark_log_voters", "The replicas that vote.", log -> log.view().voterCount())
        .addGauge("tidemark_log_healthy_voters", "The voters that are active and answer the leader.",
            log -> log.view().healthyVoterCount())
        .addGauge("tidemark_log_budget_bytes", "The log's byte budget.", log -> log.retention().budgetBytes())
        .addGauge("tidemark_log_used_bytes", "The use of the budget.", log -> log.retention().usedBytes())
        .addGauge("tidemark_log_pinned_bytes", "The size of the log from its lowest holder to its end.",
            log -> log.retention().holders().stream().mapToLong(RetentionExplanation.Holder::pinnedBytes).max()
                .orElse(0))
        .addGauge("tidemark_log_append_bytes_per_second", "The growth of the log in the last few seconds.",
            log -> log.retention().appendBytesPerSecond())
        .addGauge("tidemark_log_time_until_eviction_seconds", "When consumers are evicted at the present pace.",
            log -> convertForecast(log.retention().millisUntilEviction()))
        .addGauge("tidemark_log_time_until_refusal_seconds", "When appends are refused at the present pace.",
            log -> convertForecast(log.retention().millisUntilRefusal()))
        .addFlag("tidemark_log_refusing_appends", "1 while appends fail with DISK_FULL.",
            log -> log.retention().refusingAppends());
  }

  private static void collectArchives(List<LedLog> logs, Consumer<MetricSnapshot> sink) {
    new GaugeFamilies<>(listItems(logs, log -> log.retention().archive().stream()),
        archive -> Labels.of("log", archive.logName()), sink)
        .addGauge("tidemark_archive_archived_offset", "The end of the archived records.",
            archive -> archive.item().archivedOffset())
        .addGauge("tidemark_archive_local_floor_offset", "Lower offsets are read from the archive.",
            archive -> archive.item().localFloorOffset())
        .addGauge("tidemark_archive_lag_bytes", "The size of the log above the archived offset.",
            archive -> archive.item().lagBytes())
        .addGauge("tidemark_archive_lag_seconds", "The age of the oldest record that is not archived.",
            archive -> archive.item().lagMillis() / 1e3)
        .addFlag("tidemark_archive_failing", "1 while uploads fail.", archive -> !archive.item().problem().isEmpty());
  }

  private static void collectHolders(List<LedLog> logs, Consumer<MetricSnapshot> sink) {
    new GaugeFamilies<>(listItems(logs, log -> log.view().consumers().stream()),
        consumer -> Labels.of("log", consumer.logName(), "consumer", consumer.item().name()), sink)
        .addGauge("tidemark_consumer_lag_records", "The records from the checkpoint to the end.",
            consumer -> consumer.item().lagRecords())
        .addGauge("tidemark_consumer_lag_bytes", "The size of the log from the checkpoint to the end.",
            consumer -> consumer.item().lagBytes())
        .addGauge("tidemark_consumer_lag_seconds", "The age of the record at the checkpoint; 0 at the end.",
            consumer -> consumer.item().lagMillis() / 1e3)
        .addFlag("tidemark_consumer_awaiting_resume", "1 while refused Kafka commits may stall the consumer.",
            consumer -> consumer.item().awaitsResume())
        .addFlag("tidemark_consumer_evicted", "1 until an evicted consumer is registered again or unregistered.",
            consumer -> consumer.item().state() == ConsumerInfo.State.EVICTED);
    new GaugeFamilies<>(
        listItems(logs,
            log -> log.retention().holders().stream()
                .filter(holder -> holder.type() == RetentionExplanation.Type.SNAPSHOT)),
        holder -> Labels.of("log", holder.logName(), "kind", holder.item().name()), sink)
        .addGauge("tidemark_snapshot_pinned_bytes", "The size of the log above the newest snapshot of a needed kind.",
            holder -> holder.item().pinnedBytes());
  }

  private static <T> List<LogItem<T>> listItems(List<LedLog> logs, Function<LedLog, Stream<T>> toItems) {
    return logs.stream().flatMap(log -> toItems.apply(log).map(item -> new LogItem<>(log.name(), item))).toList();
  }

  /** A threshold that is not being approached is infinitely far, so that comparisons in alerts hold. */
  private static double convertForecast(Optional<Long> millis) {
    return millis.map(value -> value / 1e3).orElse(Double.POSITIVE_INFINITY);
  }
}
