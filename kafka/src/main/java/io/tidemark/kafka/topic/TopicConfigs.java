package io.tidemark.kafka.topic;

import io.tidemark.protocol.Names;
import io.tidemark.protocol.model.LogSettings;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;

/** Translates between Kafka's topic configuration and log settings. No entry lets a log be cut past its safe limit. */
final class TopicConfigs {
  private static final String CLEANUP_POLICY = "cleanup.policy";

  private TopicConfigs() {}

  /**
   * Returns the log settings for {@code configs}. An entry without a dot in its name is a log setting already.
   *
   * @throws IllegalArgumentException if a log cannot keep the meaning of an entry
   */
  static Map<String, String> convertToSettings(Map<String, String> configs) {
    Map<String, String> settings = new LinkedHashMap<>();
    configs.forEach((key, value) -> convertEntry(key, value.strip(), settings));
    if (configs.getOrDefault(CLEANUP_POLICY, "").contains("compact")) {
      requireValue("snapshot-policy", settings.getOrDefault("snapshot-policy", "none"), "none",
          "a cut could drop the last value of a compacted key");
      settings.put("snapshot-policy", "none");
      // Connect writes its compacted topics without idempotence. A repeated record leaves its key's last value intact.
      settings.putIfAbsent("allow-non-idempotent", "true");
    }
    return settings;
  }

  /** Returns the settings, and the entries that Kafka's applications check. */
  static Map<String, String> describeSettings(LogSettings settings, int voterCount) {
    Map<String, String> entries = settings.toMap();
    entries.put(CLEANUP_POLICY, settings.snapshotPolicy() == LogSettings.SnapshotPolicy.NONE ? "compact" : "delete");
    entries.put("retention.ms", "-1");
    entries.put("retention.bytes", settings.retainBytes() == 0 ? "-1" : Long.toString(settings.retainBytes()));
    entries.put("max.message.bytes", Integer.toString(settings.maxRecordBytes()));
    entries.put("min.insync.replicas", Integer.toString(voterCount / 2 + 1));
    entries.put("message.timestamp.type", "CreateTime");
    entries.put("compression.type", "producer");
    entries.put("unclean.leader.election.enable", "false");
    return entries;
  }

  private static void convertEntry(String key, String value, Map<String, String> settings) {
    switch (key) {
      case "retention.bytes" -> settings.put("retain-bytes", value.equals("-1") ? "auto" : value);
      case "segment.bytes" -> settings.put("segment-bytes", value);
      case "max.message.bytes" -> settings.put("max-record-bytes", value);
      case CLEANUP_POLICY ->
          requireValue(key, value, "(compact|delete)( *, *(compact|delete))?", "use compact, delete or both");
      case "message.timestamp.type" ->
          requireValue(key, value, "CreateTime", "records keep their producer's timestamp");
      case "compression.type" -> requireValue(key, value, "producer", "batches keep their producer's compression");
      case "min.insync.replicas" ->
          requireValue(key, value, "[1-3]", "a commit needs a majority of at most 5 replicas");
      case "unclean.leader.election.enable" ->
          requireValue(key, value, "false", "a leader holds every committed record");
      // These permit a deletion or demand a flush. Keeping records longer, and flushing each, satisfies them.
      case "retention.ms", "delete.retention.ms", "min.compaction.lag.ms", "min.cleanable.dirty.ratio", "segment.ms",
          "segment.index.bytes", "flush.ms", "flush.messages" ->
          requireValue(key, value, "-1|[0-9]+(\\.[0-9]+)?", "use a number");
      default -> settings.put(key.strip().toLowerCase(Locale.ROOT), value);
    }
  }

  private static void requireValue(String key, String value, String pattern, String reason) {
    if (!value.matches(pattern)) {
      throw new IllegalArgumentException(key + "=" + Names.quote(value) + " is not supported: " + reason);
    }
  }
}
