package io.tidemark.server.config;

import io.tidemark.protocol.Names;
import io.tidemark.protocol.model.LogSettings;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The keys of a node's configuration, with their defaults. */
public enum NodeSetting {
  CLUSTER_ID(null),
  NODE_ID(null),
  NODES(""),
  SEEDS(""),
  RACK(""),
  ADDRESS(""),
  KAFKA_ADDRESS(""),
  KAFKA_LISTEN_ADDRESS(""),
  HTTP_ADDRESS(""),
  LISTEN_ADDRESS(""),
  PEER_ADDRESSES(""),
  HTTP_LISTEN_ADDRESS(""),
  DATA_DIRECTORY(null),
  WITNESS_DIRECTORY(""),
  MARKER_DIRECTORY(""),
  DISK_CAPACITY("0"),
  EVENT_LOOPS(Integer.toString(Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8))),
  HEARTBEAT_INTERVAL("50ms"),
  ELECTION_TIMEOUT("300ms"),
  LEADER_STALL_TIMEOUT("2s"),
  TAIL_CACHE_BYTES("256MiB"),
  MAX_UNFLUSHED_BYTES("128MiB"),
  CATCH_UP_BYTES_PER_SECOND("512MiB"),
  LIMIT_READERS("true"),
  SCRUB_BYTES_PER_SECOND("8MiB"),
  DIRECT_IO("true"),
  /**
   * Lets a log's event loop submit its writes to io_uring and receive their results, which saves two thread wakeups for
   * each. It is off because it did not clearly lower the latency or the machine's CPU time on a disk without forced
   * unit access, and many containers forbid it. Try it on NVMe disks. See journal/decisions/176-async-writes.md.
   */
  ASYNC_WRITES("false"),
  REUSE_SEGMENTS("true"),
  REPAIR_DELAY("10m"),
  RACK_REPAIR_DELAY("2h"),
  MAX_MOVES("64"),
  MAX_MOVES_PER_NODE("2"),
  REBALANCE_DELAY("30s"),
  LEADER_BALANCE_INTERVAL("30s"),
  CATALOG_SNAPSHOT_RECORDS("1000"),
  SHARED_FLUSH("auto"),
  SHARED_SEGMENT_BYTES("16GiB"),
  RACK_RELAY("auto"),
  COALESCING("auto"),
  /**
   * Lets a log's event loop poll for up to 1 ms while a flush or a commit is due, which saves a wakeup for each. It is
   * off because every replica of a busy log then uses a whole processor. Turn it on if processors are idle otherwise.
   * See journal/decisions/131-run-to-completion.md.
   */
  BUSY_POLLING("false"),
  ARCHIVE_ROOTS(""),
  ARCHIVE_ENDPOINT(""),
  ARCHIVE_REGION(""),
  ARCHIVE_ACCESS_KEY_ID(""),
  ARCHIVE_SECRET_ACCESS_KEY(""),

  /**
   * Lets a log resume without an operator when three hosts reboot together while another stays away. It is off because
   * the remaining nodes cannot tell that case from a disk restored from an old copy, where trusting the disk loses
   * acknowledged records. Turn it on only if disks are never rolled back. See journal/decisions/03-restart-rules.md.
   */
  TRUST_DISKS_AFTER("off"),

  TLS_CA_FILE(""),
  TLS_CERTIFICATE_FILE(""),
  TLS_KEY_FILE(""),
  ADMIN_USERS(""),
  /**
   * Identifies a certificate without a {@code tidemark://} name by its common name. It is off because an authority that
   * other services share issues such names for them. Turn it on only if the authority serves this cluster alone. See
   * journal/bugs/security/common-name-grants-admin.md.
   */
  ACCEPT_COMMON_NAMES("false"),
  MAX_CONNECTIONS("20000"),
  AUTHENTICATION_TIMEOUT("10s"),
  /**
   * Lets a node serve other hosts without TLS, which saves the CPU time of encryption. It is off because anyone who
   * reaches the port can read and delete logs. Turn it on only in a trusted network. See
   * journal/decisions/19-command-line.md.
   */
  INSECURE("false");

  private final @Nullable String defaultValue;

  NodeSetting(@Nullable String defaultValue) {
    this.defaultValue = defaultValue;
  }

  /**
   * Returns the setting with this key, in any letter case and with any surrounding spaces.
   *
   * @throws IllegalArgumentException if there is none; the message suggests the most similar key
   */
  public static NodeSetting findByKey(String key) {
    String normalizedKey = key.strip().toLowerCase(Locale.ROOT);
    for (NodeSetting setting : values()) {
      if (setting.getKey().equals(normalizedKey)) {
        return setting;
      }
    }
    if (LogSettings.DEFAULTS.toMap().containsKey(normalizedKey)) {
      throw new IllegalArgumentException(Names.quote(key) + " is a log setting, not a node setting; pass it to "
          + "'tidemark log create LOG --set " + normalizedKey + "=VALUE' or to 'tidemark log update'");
    }
    String nearestKey = Arrays.stream(values()).map(NodeSetting::getKey)
        .max(Comparator.comparingDouble(candidate -> computeSimilarity(candidate, normalizedKey))).orElseThrow();
    throw new IllegalArgumentException(
        "unknown node setting " + Names.quote(key) + "; the most similar setting is '" + nearestKey + "'");
  }

  /** Returns the key as it is written in a configuration file. */
  public String getKey() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** Returns the value of an omitted key, or null if the key is required. */
  @Nullable
  String getDefaultValue() {
    return defaultValue;
  }

  /** Returns the number of the candidate's character pairs that occur in {@code key}, relative to both lengths. */
  private static double computeSimilarity(String candidate, String key) {
    long sharedPairCount = IntStream.range(1, candidate.length())
        .filter(index -> key.contains(candidate.substring(index - 1, index + 1))).count();
    return (double) sharedPairCount / (candidate.length() + key.length());
  }
}
