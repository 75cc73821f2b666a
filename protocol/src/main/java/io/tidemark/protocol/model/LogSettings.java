package io.tidemark.protocol.model;

import io.tidemark.protocol.ArchiveUris;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.Units;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;

/**
 * The settings of a log. A size of 0 is derived from the log's budget.
 *
 * @param maxBytes the fixed budget, or 0 to share the nodes' remaining space
 * @param retainBytes the size above which the log is cut
 * @param snapshotKinds kinds of which a snapshot must cover the floor, in addition to those of the consumers
 * @param snapshotsPerKind the number of newest snapshots of each kind that are kept
 * @param allowNonIdempotent whether Kafka producers without idempotence may append. It is off because their retries are
 *        stored twice; turn it on for a log whose readers tolerate duplicates. See
 *        journal/decisions/63-kafka-listener.md
 * @param snapshotBytes the part of the budget that records cannot use. It and the following need format 3
 * @param keyConditions whether appends may have a condition on their keys. It is off because the leader then hashes
 *        every key, and keeps up to 64 MiB of hashes. See journal/decisions/145-conditional-appends.md
 * @param archiveUri where committed entries are copied to, or empty
 * @param archiveIntervalMillis how long an entry of an incomplete segment waits for its upload
 * @param archiveRetainMillis the age at which archived records are deleted, or 0 for never
 * @param archiveOrigin the key of the state from which the log was restored, or empty
 */
public record LogSettings(long maxBytes, long retainBytes, long segmentBytes, int maxRecordBytes,
    SnapshotPolicy snapshotPolicy, List<String> snapshotKinds, int snapshotsPerKind, boolean allowNonIdempotent,
    long snapshotBytes, boolean keyConditions, String archiveUri, long archiveIntervalMillis, long archiveRetainMillis,
    String archiveOrigin) {
  public static final LogSettings DEFAULTS =
      new LogSettings(0, 0, 0, 1 << 20, SnapshotPolicy.REQUIRED, List.of(), 3, false, 0, false, "", 0, 0, "");

  private static final long MIN_LOG_BYTES = 1 << 20;
  private static final long MIN_SEGMENT_BYTES = 4 << 10;
  private static final long MAX_SEGMENT_BYTES = 1 << 30;
  private static final int MAX_SNAPSHOTS_PER_KIND = 100;
  private static final int MAX_SNAPSHOT_KINDS = 64;
  private static final String AUTO = "auto";
  private static final Set<String> FORMAT_3_KEYS =
      Set.of("snapshot-bytes", "key-conditions", "archive-uri", "archive-interval", "archive-retain", "archive-origin");
  private static final String FOREVER = "forever";
  private static final long DEFAULT_ARCHIVE_INTERVAL_MILLIS = 10_000;

  /** Settings that an earlier release has stored lack the interval. */
  public LogSettings {
    archiveIntervalMillis = archiveIntervalMillis == 0 ? DEFAULT_ARCHIVE_INTERVAL_MILLIS : archiveIntervalMillis;
  }

  /** What allows a log to be cut. */
  public enum SnapshotPolicy {
    /** Only a snapshot that a client published. */
    REQUIRED,
    /** The readers have no state, so the leader publishes snapshots without content. */
    POSITION,
    /** Nothing: the log refuses snapshots, so it keeps every record. Needs format 3. */
    NONE
  }

  /**
   * Returns these settings with {@code changes} applied. Letter case and surrounding spaces of keys do not matter.
   *
   * @throws IllegalArgumentException if a key is unknown or a value is invalid
   */
  public LogSettings withChanges(Map<String, String> changes) {
    return withChanges(changes, FormatVersion.CURRENT);
  }

  /** Like {@link #withChanges(Map)}, but the keys that {@code formatVersion} lacks are unknown. */
  public LogSettings withChanges(Map<String, String> changes, int formatVersion) {
    Map<String, String> values = toMap();
    List<String> keys = values.keySet().stream()
        .filter(key -> formatVersion >= FormatVersion.V3 || !FORMAT_3_KEYS.contains(key)).toList();
    changes.forEach((key, value) -> {
      String normalizedKey = key.strip().toLowerCase(Locale.ROOT);
      if (!keys.contains(normalizedKey)) {
        throw new IllegalArgumentException(
            "unknown log setting " + Names.quote(key) + "; the settings are " + String.join(", ", keys));
      }
      values.put(normalizedKey, value.strip());
    });
    String uri = Objects.requireNonNull(values.get("archive-uri"));
    LogSettings result = new LogSettings(
        parse(values, "max-bytes", text -> parseAutoSize(text, MIN_LOG_BYTES, Long.MAX_VALUE / 128)),
        parse(values, "retain-bytes", text -> parseAutoSize(text, 1, Long.MAX_VALUE / 128)),
        parse(values, "segment-bytes", text -> parseAutoSize(text, MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES)),
        parse(values, "max-record-bytes", text -> (int) checkRange(Units.parseSize(text), 1, Limits.MAX_RECORD_BYTES)),
        parse(values, "snapshot-policy", text -> parseSnapshotPolicy(text, formatVersion)),
        parse(values, "snapshot-kinds", LogSettings::parseSnapshotKinds),
        parse(values, "snapshots-per-kind", text -> (int) checkRange(Long.parseLong(text), 1, MAX_SNAPSHOTS_PER_KIND)),
        parse(values, "allow-non-idempotent", LogSettings::parseBoolean),
        parse(values, "snapshot-bytes", text -> parseAutoSize(text, 1, Long.MAX_VALUE / 128)),
        parse(values, "key-conditions", LogSettings::parseBoolean),
        uri.isEmpty() ? uri : ArchiveUris.normalizeUri(uri),
        parse(values, "archive-interval", text -> parseMillis(text, Duration.ofDays(1))),
        parse(values, "archive-retain",
            text -> text.equalsIgnoreCase(FOREVER) ? 0 : parseMillis(text, Duration.ofDays(365_000))),
        parse(values, "archive-origin", text -> Names.requireValidText("key", text)));
    if (result.maxBytes > 0 && result.retainBytes > result.maxBytes) {
      throw new IllegalArgumentException(
          "retain-bytes=" + result.retainBytes + " must not exceed max-bytes=" + result.maxBytes);
    }
    return result;
  }

  /** Returns every setting in the form that {@link #withChanges} accepts. */
  public Map<String, String> toMap() {
    Map<String, String> values = new LinkedHashMap<>();
    values.put("max-bytes", formatAutoSize(maxBytes));
    values.put("retain-bytes", formatAutoSize(retainBytes));
    values.put("segment-bytes", formatAutoSize(segmentBytes));
    values.put("max-record-bytes", Integer.toString(maxRecordBytes));
    values.put("snapshot-policy", snapshotPolicy.name().toLowerCase(Locale.ROOT));
    values.put("snapshot-kinds", String.join(",", snapshotKinds));
    values.put("snapshots-per-kind", Integer.toString(snapshotsPerKind));
    values.put("allow-non-idempotent", Boolean.toString(allowNonIdempotent));
    values.put("snapshot-bytes", formatAutoSize(snapshotBytes));
    values.put("key-conditions", Boolean.toString(keyConditions));
    values.put("archive-uri", archiveUri);
    values.put("archive-interval", formatMillis(archiveIntervalMillis));
    values.put("archive-retain", archiveRetainMillis == 0 ? FOREVER : formatMillis(archiveRetainMillis));
    values.put("archive-origin", archiveOrigin);
    return values;
  }

  private static <T> T parse(Map<String, String> values, String key, Function<String, T> parser) {
    String text = Objects.requireNonNull(values.get(key));
    try {
      return parser.apply(text);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("invalid " + key + "=" + Names.quote(text) + ": " + e.getMessage(), e);
    }
  }

  private static long parseAutoSize(String text, long minimum, long maximum) {
    return text.equalsIgnoreCase(AUTO) ? 0 : checkRange(Units.parseSize(text), minimum, maximum);
  }

  private static String formatAutoSize(long bytes) {
    return bytes == 0 ? AUTO : Long.toString(bytes);
  }

  private static long parseMillis(String text, Duration maximum) {
    return checkRange(Units.parseDuration(text).toMillis(), 1, maximum.toMillis());
  }

  private static String formatMillis(long millis) {
    long dayMillis = Duration.ofDays(1).toMillis();
    if (millis % dayMillis == 0) {
      return millis / dayMillis + "d";
    }
    return millis % 1000 == 0 ? millis / 1000 + "s" : millis + "ms";
  }

  private static boolean parseBoolean(String text) {
    if (!text.equalsIgnoreCase("true") && !text.equalsIgnoreCase("false")) {
      throw new IllegalArgumentException("expected 'true' or 'false'");
    }
    return Boolean.parseBoolean(text);
  }

  private static SnapshotPolicy parseSnapshotPolicy(String text, int formatVersion) {
    boolean acceptsNone = formatVersion >= FormatVersion.V3;
    return Arrays.stream(SnapshotPolicy.values()).filter(policy -> acceptsNone || policy != SnapshotPolicy.NONE)
        .filter(policy -> policy.name().equalsIgnoreCase(text)).findFirst()
        .orElseThrow(() -> new IllegalArgumentException(
            "expected 'required' or 'position'" + (acceptsNone ? " or 'none'" : "")));
  }

  private static List<String> parseSnapshotKinds(String text) {
    List<String> kinds = Arrays.stream(text.split(",")).map(String::strip).filter(kind -> !kind.isEmpty())
        .map(kind -> Names.requireValidName("snapshot kind", kind)).distinct().sorted().toList();
    checkRange(kinds.size(), 0, MAX_SNAPSHOT_KINDS);
    return kinds;
  }

  private static long checkRange(long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(value + " is outside [" + minimum + ", " + maximum + "]");
    }
    return value;
  }
}
