package io.tidemark.server.config;

import io.tidemark.protocol.Names;
import io.tidemark.protocol.Units;
import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.storage.WalOptions;
import io.tidemark.transport.tls.TlsFiles;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Converts and validates the values of a node's settings. */
final class NodeConfigParser {
  private static final long MIN_BUFFER_BYTES = 64 << 10;
  private static final long MIN_DISK_CAPACITY_BYTES = 1 << 20;
  private static final int MAX_EVENT_LOOPS = 256;
  private static final Duration MAX_DURATION = Duration.ofDays(365);

  private final Map<String, String> settings;
  private final Path baseDirectory;

  private NodeConfigParser(Map<String, String> settings, Path baseDirectory) {
    this.settings = settings;
    this.baseDirectory = baseDirectory;
  }

  static NodeConfig parse(Map<String, String> settings, Path baseDirectory) {
    NodeConfig config = new NodeConfigParser(ConfigFile.normalizeSettings(settings), baseDirectory).buildConfig();
    checkConsistency(config);
    return config;
  }

  private NodeConfig buildConfig() {
    String clusterId = parseValue(NodeSetting.CLUSTER_ID, text -> Names.requireValidName("cluster id", text));
    int nodeId = parseValue(NodeSetting.NODE_ID, NodeConfigParser::parseNodeId);
    List<NodeInfo> nodes = parseValue(NodeSetting.NODES, NodeConfigParser::parseNodes);
    List<Address> seeds = parseValue(NodeSetting.SEEDS,
        text -> splitEntries(text, "HOST:PORT").stream().map(fields -> Address.parse(fields[0])).toList());
    NodeInfo ownNode = buildOwnNode(nodeId, nodes, seeds);
    Address ownAddress = ownNode.address();
    return new NodeConfig(clusterId, nodeId, ownNode, nodes, seeds,
        parseValue(NodeSetting.LISTEN_ADDRESS, text -> text.isEmpty() ? ownAddress : Address.parse(text)),
        parseValue(NodeSetting.PEER_ADDRESSES, NodeConfigParser::parsePeerAddresses),
        parseValue(NodeSetting.DATA_DIRECTORY, this::parsePath),
        parseValue(NodeSetting.WITNESS_DIRECTORY,
            text -> text.isEmpty() ? Optional.<Path>empty() : Optional.of(parsePath(text))),
        parseValue(NodeSetting.DISK_CAPACITY,
            text -> Units.parseSize(text) == 0 ? 0 : parseSize(text, MIN_DISK_CAPACITY_BYTES)),
        parseValue(NodeSetting.EVENT_LOOPS, text -> parseInteger(text, MAX_EVENT_LOOPS)),
        parseValue(NodeSetting.HEARTBEAT_INTERVAL, NodeConfigParser::parseDuration),
        parseValue(NodeSetting.ELECTION_TIMEOUT, NodeConfigParser::parseDuration),
        parseValue(NodeSetting.LEADER_STALL_TIMEOUT, NodeConfigParser::parseDuration),
        parseValue(NodeSetting.TAIL_CACHE_BYTES, text -> parseSize(text, MIN_BUFFER_BYTES)),
        parseValue(NodeSetting.MAX_UNFLUSHED_BYTES, text -> parseSize(text, MIN_BUFFER_BYTES)),
        parseValue(NodeSetting.CATCH_UP_BYTES_PER_SECOND, Units::parseSize),
        parseValue(NodeSetting.SCRUB_BYTES_PER_SECOND, Units::parseSize),
        parseValue(NodeSetting.DIRECT_IO, NodeConfigParser::parseBoolean),
        parseValue(NodeSetting.REUSE_SEGMENTS, NodeConfigParser::parseBoolean),
        parseValue(NodeSetting.SHARED_FLUSH, NodeConfigParser::parseSharedFlush),
        parseValue(NodeSetting.TRUST_DISKS_AFTER,
            text -> text.equalsIgnoreCase("off") ? Optional.<Duration>empty() : Optional.of(parseDuration(text))),
        parseValue(NodeSetting.INSECURE, NodeConfigParser::parseBoolean), buildSecurityConfig());
  }

  private SecurityConfig buildSecurityConfig() {
    List<Path> files = Stream.of(NodeSetting.TLS_CA_FILE, NodeSetting.TLS_CERTIFICATE_FILE, NodeSetting.TLS_KEY_FILE)
        .flatMap(key -> parseValue(key, text -> text.isEmpty() ? Stream.<Path>empty() : Stream.of(parsePath(text))))
        .toList();
    if (!files.isEmpty() && files.size() < 3) {
      throw new IllegalArgumentException("set all of tls-ca-file, tls-certificate-file and tls-key-file, or none");
    }
    return new SecurityConfig(
        files.isEmpty() ? Optional.empty() : Optional.of(new TlsFiles(files.get(0), files.get(1), files.get(2))),
        parseValue(NodeSetting.ADMIN_USERS, text -> splitEntries(text, "NAME").stream()
            .map(fields -> Names.requireValidName("user name", fields[0])).collect(Collectors.toUnmodifiableSet())),
        parseValue(NodeSetting.MAX_CONNECTIONS, text -> parseInteger(text, Integer.MAX_VALUE)),
        parseValue(NodeSetting.AUTHENTICATION_TIMEOUT, NodeConfigParser::parseDuration));
  }

  /** A founding member takes its rack and address from its entry in {@code nodes}, a joining node from two keys. */
  private NodeInfo buildOwnNode(int nodeId, List<NodeInfo> nodes, List<Address> seeds) {
    String rack = parseValue(NodeSetting.RACK, text -> text.isEmpty() ? text : Names.requireValidName("rack", text));
    Optional<Address> address = parseValue(NodeSetting.ADDRESS, NodeConfigParser::parseOptionalAddress);
    if (nodes.isEmpty() == seeds.isEmpty()) {
      throw new IllegalArgumentException("set exactly one of 'nodes', on the founding members of a cluster, and "
          + "'seeds', on a node that joins later");
    }
    boolean isJoining = nodes.isEmpty();
    if (rack.isEmpty() == isJoining || address.isEmpty() == isJoining) {
      throw new IllegalArgumentException(isJoining
          ? "a node that joins through 'seeds' needs the settings 'rack' and 'address'"
          : "a founding member takes its rack and address from 'nodes'; remove the settings 'rack' and 'address'");
    }
    NodeInfo node = isJoining ? new NodeInfo(nodeId, rack, address.orElseThrow()) : findNode(nodes, nodeId);
    return new NodeInfo(nodeId, node.rack(), node.address(),
        parseValue(NodeSetting.KAFKA_ADDRESS, NodeConfigParser::parseOptionalAddress),
        parseValue(NodeSetting.HTTP_ADDRESS, NodeConfigParser::parseOptionalAddress));
  }

  private static Optional<Address> parseOptionalAddress(String text) {
    return text.isEmpty() ? Optional.empty() : Optional.of(Address.parse(text));
  }

  private static void checkConsistency(NodeConfig config) {
    Optional<Path> witnessDirectory = config.witnessDirectory();
    if (witnessDirectory.isPresent() && witnessDirectory.get().startsWith(config.dataDirectory())) {
      throw new IllegalArgumentException("witness-directory=" + witnessDirectory.get() + " is under data-directory="
          + config.dataDirectory() + ", so restoring an old copy of the data would restore its witness too; "
          + "choose a directory that is never backed up or restored");
    }
    if (config.electionTimeout().compareTo(config.heartbeatInterval().multipliedBy(2)) < 0) {
      throw new IllegalArgumentException("election-timeout=" + config.electionTimeout().toMillis()
          + "ms must be at least twice heartbeat-interval=" + config.heartbeatInterval().toMillis() + "ms");
    }
    config.checkListenAddress(config.listenAddress());
  }

  private <T> T parseValue(NodeSetting setting, Function<String, T> parser) {
    String text = settings.containsKey(setting.getKey()) ? settings.get(setting.getKey()) : setting.getDefaultValue();
    if (text == null) {
      throw new IllegalArgumentException("the required setting " + setting.getKey() + " is missing");
    }
    try {
      return parser.apply(text);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "invalid " + setting.getKey() + "=" + Names.quote(text) + ": " + e.getMessage(), e);
    }
  }

  private Path parsePath(String text) {
    if (text.isEmpty()) {
      throw new IllegalArgumentException("expected a path");
    }
    // Either would silently select a directory other than the intended one.
    if (text.startsWith("\"") || text.startsWith("'") || text.startsWith("~") || text.contains(" #")) {
      throw new IllegalArgumentException("write the path without quotes, '~' or a trailing comment");
    }
    return baseDirectory.resolve(Names.requireValidText("path", text)).toAbsolutePath().normalize();
  }

  private static List<NodeInfo> parseNodes(String text) {
    Map<Integer, NodeInfo> nodesById = new TreeMap<>();
    Set<Address> addresses = new HashSet<>();
    for (String[] fields : splitEntries(text, "ID@RACK@HOST:PORT")) {
      var node = new NodeInfo(parseNodeId(fields[0]), Names.requireValidName("rack", fields[1]),
          Address.parse(fields[2]));
      if (nodesById.put(node.nodeId(), node) != null) {
        throw new IllegalArgumentException("node " + node.nodeId() + " is listed twice");
      }
      if (!addresses.add(node.address())) {
        throw new IllegalArgumentException("two nodes have the address " + node.address());
      }
    }
    return List.copyOf(nodesById.values());
  }

  private static Map<Integer, Address> parsePeerAddresses(String text) {
    Map<Integer, Address> addresses = new HashMap<>();
    for (String[] fields : splitEntries(text, "ID@HOST:PORT")) {
      int nodeId = parseNodeId(fields[0]);
      if (addresses.put(nodeId, Address.parse(fields[1])) != null) {
        throw new IllegalArgumentException("node " + nodeId + " is listed twice");
      }
    }
    return Map.copyOf(addresses);
  }

  /** Splits a comma-separated list whose entries have as many {@code @}-separated fields as {@code form}. */
  private static List<String[]> splitEntries(String text, String form) {
    List<String[]> entries = new ArrayList<>();
    for (String entry : text.split(",")) {
      if (entry.isBlank()) {
        continue;
      }
      String[] fields = entry.strip().split("\\s*@\\s*", -1);
      if (fields.length != form.split("@").length) {
        throw new IllegalArgumentException("entry " + Names.quote(entry.strip()) + " is not of the form " + form);
      }
      entries.add(fields);
    }
    return entries;
  }

  private static NodeInfo findNode(List<NodeInfo> nodes, int nodeId) {
    return nodes.stream().filter(node -> node.nodeId() == nodeId).findFirst()
        .orElseThrow(() -> new IllegalArgumentException("node " + nodeId + " is not listed in the setting 'nodes', "
            + "whose ids are " + nodes.stream().map(NodeInfo::nodeId).toList()));
  }

  private static int parseNodeId(String text) {
    return parseInteger(text, Integer.MAX_VALUE);
  }

  private static int parseInteger(String text, int maximum) {
    long value = text.matches("\\d{1,18}") ? Long.parseLong(text) : 0;
    if (value < 1 || value > maximum) {
      throw new IllegalArgumentException(Names.quote(text) + " is not an integer in [1, " + maximum + "]");
    }
    return (int) value;
  }

  private static long parseSize(String text, long minimum) {
    long bytes = Units.parseSize(text);
    if (bytes < minimum) {
      throw new IllegalArgumentException("expected at least " + Units.formatSize(minimum));
    }
    return bytes;
  }

  private static Duration parseDuration(String text) {
    Duration duration = Units.parseDuration(text);
    if (duration.isZero() || duration.compareTo(MAX_DURATION) > 0) {
      throw new IllegalArgumentException("expected a duration from 1ms to " + MAX_DURATION.toDays() + "d");
    }
    return duration;
  }

  private static WalOptions.Mode parseSharedFlush(String text) {
    return Arrays.stream(WalOptions.Mode.values()).filter(mode -> mode.name().equalsIgnoreCase(text)).findAny()
        .orElseThrow(() -> new IllegalArgumentException(Names.quote(text) + " is not auto, always or off"));
  }

  private static boolean parseBoolean(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "true" -> true;
      case "false" -> false;
      default -> throw new IllegalArgumentException("expected 'true' or 'false'");
    };
  }

  /** Host names other than localhost are not resolved: the answer could change before the node binds its socket. */
  static boolean isLoopback(String host) {
    try {
      return host.equalsIgnoreCase("localhost") || InetAddress.ofLiteral(host).isLoopbackAddress();
    } catch (IllegalArgumentException _) {
      return false;
    }
  }
}
