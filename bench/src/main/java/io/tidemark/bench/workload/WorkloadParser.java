package io.tidemark.bench.workload;

import io.tidemark.bench.verify.RecordLayout;
import io.tidemark.bench.workload.Workload.Pause;
import io.tidemark.bench.workload.Workload.PayloadKind;
import io.tidemark.bench.workload.Workload.Population;
import io.tidemark.bench.workload.Workload.RateStep;
import io.tidemark.bench.workload.Workload.ReaderGroup;
import io.tidemark.bench.workload.Workload.RecordSize;
import io.tidemark.bench.workload.Workload.Snapshots;
import io.tidemark.bench.workload.Workload.StartPosition;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.model.RecordFilter;
import io.tidemark.protocol.record.Compression;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Parses and validates a workload file. docs/reference/benchmark.md lists the fields and their defaults. */
public final class WorkloadParser {
  private static final JsonMapper MAPPER = JsonMapper.builder().enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
      .build();
  private static final int MAX_LOGS = 100_000;
  private static final int MAX_CLIENTS = 10_000;
  private static final int MAX_KEYS = 10_000_000;
  private static final int MAX_FAULT_NODES = 1_000;
  private static final int MAX_GROUP_NAME_LENGTH = 100;
  private static final double MAX_RATE = 100_000_000;
  private static final double MAX_ZIPF_EXPONENT = 10;
  private static final double MIN_PERIOD_SECONDS = 0.01;

  private WorkloadParser() {}

  /**
   * Parses the content of a workload file.
   *
   * @param warnings receives one message for each unknown field
   * @throws IllegalArgumentException if the content is not JSON or a value is invalid
   */
  public static Workload parse(byte[] content, Consumer<String> warnings) {
    JsonFields root = new JsonFields(parseJson(content), "");
    root.getString("description", "");
    long durationNanos = root.getNanos("duration_s", 30, 0.1);
    long warmupNanos = root.getNanos("warmup_s", Math.min(10, durationNanos / 3e9), 0);
    if (warmupNanos >= durationNanos) {
      throw root.createException("warmup_s", "less than duration_s=" + durationNanos / 1e9);
    }
    int partitionCount = (int) root.getLong("partitions", 0, 1, Partitions.MAX_COUNT);
    Population logs = parsePopulation(root.getObject("logs"), 1, MAX_LOGS, 0);
    if (partitionCount > 0 && logs.count() > 1) {
      throw root.createException("partitions", "absent with logs.count=" + logs.count());
    }
    JsonFields disk = root.getObject("disk");
    Workload workload = new Workload(root.getLong("seed", 1, Long.MIN_VALUE, Long.MAX_VALUE), durationNanos,
        warmupNanos, root.getEnum("payload", PayloadKind.RANDOM), root.getEnum("compression", Compression.NONE),
        partitionCount == 0 ? logs : new Population(partitionCount, 0),
        parsePopulation(root.getObject("producers"), 60, MAX_CLIENTS, 1),
        parsePopulation(root.getObject("keys"), 100_000, MAX_KEYS, 1),
        parseRateSteps(root), parseRecordSizes(root), parseReaderGroups(root),
        Optional.of(disk.getLong("capacity_bytes", 0, 1 << 20, 1L << 50)).filter(bytes -> bytes > 0),
        root.has("snapshots") ? Optional.of(parseSnapshots(root.getObject("snapshots"))) : Optional.empty(),
        root.getList("faults", WorkloadParser::parseFault), partitionCount > 0, root.getBoolean("key_conditions"));
    root.findUnreadPaths().forEach(path -> warnings.accept("the workload field " + Names.quote(path) + " is ignored"));
    workload.faults().stream().filter(fault -> fault.startNanos() >= durationNanos).forEach(fault -> warnings
        .accept("the fault with at_s=" + fault.startNanos() / 1e9 + " is ignored: duration_s=" + durationNanos / 1e9));
    return workload;
  }

  private static JsonNode parseJson(byte[] content) {
    try {
      JsonNode root = MAPPER.readTree(content);
      if (root.isMissingNode()) {
        throw new IllegalArgumentException("the file is empty; expected a JSON object");
      }
      return root;
    } catch (JacksonException e) {
      TokenStreamLocation location = e.getLocation();
      String position =
          location == null ? "" : " at line " + location.getLineNr() + ", column " + location.getColumnNr();
      throw new IllegalArgumentException("invalid JSON" + position + ": " + e.getOriginalMessage(), e);
    }
  }

  private static Population parsePopulation(JsonFields fields, int defaultCount, int maxCount, double defaultExponent) {
    return new Population(fields.getInt("count", defaultCount, 1, maxCount),
        fields.getNumber("zipf_s", defaultExponent, 0, MAX_ZIPF_EXPONENT));
  }

  private static List<RateStep> parseRateSteps(JsonFields root) {
    List<RateStep> steps = root.isNumber("rate") ? List.of(new RateStep(0, root.getNumber("rate", 0, 0, MAX_RATE)))
        : root.getList("rate", step -> {
          step.require("at_s", "records_per_s");
          return new RateStep(step.getNanos("at_s", 0, 0), step.getNumber("records_per_s", 0, 0, MAX_RATE));
        });
    return steps.isEmpty() ? List.of(new RateStep(0, 15_000))
        : steps.stream().sorted(Comparator.comparingLong(RateStep::startNanos)).toList();
  }

  private static List<RecordSize> parseRecordSizes(JsonFields root) {
    List<RecordSize> sizes = root.isNumber("record_bytes")
        ? List.of(new RecordSize(parseRecordBytes(root, "record_bytes"), 1))
        : root.getList("record_bytes",
            size -> new RecordSize(parseRecordBytes(size, "size"), size.getNumber("weight", 1, 0, 1e12)));
    if (!sizes.isEmpty() && sizes.stream().allMatch(size -> size.weight() == 0)) {
      throw new IllegalArgumentException("every weight in record_bytes is 0; at least one must be positive");
    }
    return sizes.isEmpty() ? List.of(new RecordSize(1000, 1)) : sizes;
  }

  private static int parseRecordBytes(JsonFields fields, String name) {
    return fields.getInt(name, 1000, RecordLayout.MIN_RECORD_BYTES, Limits.MAX_RECORD_BYTES);
  }

  private static List<ReaderGroup> parseReaderGroups(JsonFields root) {
    Set<String> names = new HashSet<>();
    List<ReaderGroup> groups = root.getList("readers", group -> {
      group.require("count");
      String name = group.getString("name", "group" + names.size());
      if (!names.add(name) || name.length() > MAX_GROUP_NAME_LENGTH) {
        throw group.createException("name", "unique and at most " + MAX_GROUP_NAME_LENGTH + " characters long");
      }
      ReaderGroup parsed =
          new ReaderGroup(name, group.getInt("count", 0, 0, MAX_CLIENTS), group.getNanos("start_at_s", 0, 0),
              group.getEnum("from", StartPosition.LATEST),
              Math.round(
                  group.getNumber("checkpoint_interval_ms", group.has("shard_count") ? 1000 : 0, 0, 86_400_000) * 1e6),
              group.getList("pause", WorkloadParser::parsePause), group.getNumber("max_records_per_s", 0, 0, MAX_RATE),
              group.getInt("logs_per_reader", 0, 0, MAX_LOGS), group.getBoolean("evictable"),
              parseFilterShardCount(group),
              group.getInt("shard_count", 0, 1, RecordFilter.MAX_SHARD_COUNT));
      if ((parsed.evictable() || parsed.shardCount() > 0) && !parsed.isRegistered()) {
        throw group.createException("checkpoint_interval_ms", "positive if evictable is true or shard_count is set");
      }
      if (parsed.shardCount() > 0
          && (parsed.evictable() || parsed.filterShardCount() > 0 || parsed.logsPerReader() > 0)) {
        throw group.createException("shard_count", "absent with evictable, match_fraction or logs_per_reader");
      }
      return parsed;
    });
    return groups.isEmpty()
        ? List.of(new ReaderGroup("readers", 3, 0, StartPosition.LATEST, 0, List.of(), 0, 0, false, 0, 0))
        : groups;
  }

  private static int parseFilterShardCount(JsonFields group) {
    int count = (int) Math.round(1 / group.getNumber("match_fraction", 1, 1.0 / RecordFilter.MAX_SHARD_COUNT, 1));
    return count == 1 ? 0 : count;
  }

  private static Pause parsePause(JsonFields pause) {
    pause.require("at_s", "for_s");
    long startNanos = pause.getNanos("at_s", 0, 0);
    return new Pause(startNanos, startNanos + pause.getNanos("for_s", 0, 0));
  }

  private static Snapshots parseSnapshots(JsonFields fields) {
    return new Snapshots(fields.getNanos("interval_s", Snapshots.DEFAULTS.intervalNanos() / 1e9, 0),
        fields.getInt("size_bytes", Snapshots.DEFAULTS.sizeBytes(), 0, 1 << 30));
  }

  private static Fault parseFault(JsonFields fields) {
    fields.require("kind");
    Fault.Kind kind = fields.getEnum("kind", Fault.Kind.KILL);
    Fault.Target target = fields.getEnum("target", Fault.Target.ANY);
    long periodNanos = fields.getNanos("every_s", 0, MIN_PERIOD_SECONDS);
    long durationNanos =
        fields.has("for_s") || kind.isDiskDamage() || kind == Fault.Kind.RESTART ? fields.getNanos("for_s", 0, 0)
            : kind == Fault.Kind.FLUSH_STALL ? TimeUnit.MILLISECONDS.toNanos(300) : Fault.UNTIL_END;
    if (periodNanos > 0 && durationNanos >= periodNanos) {
      throw fields.createException("for_s", "less than every_s=" + periodNanos / 1e9);
    }
    boolean independent = fields.getBoolean("independent");
    if (independent && periodNanos == 0) {
      throw fields.createException("every_s", "set if independent is true");
    }
    return new Fault(fields.getNanos("at_s", 0, 0), kind, target, fields.getInt("count", 1, 1, MAX_FAULT_NODES),
        fields.getInt("max_node_id", Integer.MAX_VALUE, 1, Integer.MAX_VALUE), durationNanos, periodNanos, independent,
        kind == Fault.Kind.PARTITION ? fields.getEnum("direction", Fault.Direction.BOTH) : Fault.Direction.BOTH,
        kind == Fault.Kind.RESTORE_OLD_DISK ? fields.getNanos("age_s", 2, 0) : 0);
  }
}
