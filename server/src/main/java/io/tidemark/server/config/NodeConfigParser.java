package io.tidemark.server.config;

import io.tidemark.archive.store.S3Options;
import io.tidemark.core.consensus.RelayMode;
import io.tidemark.protocol.ArchiveUris;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.Units;
import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.storage.shared.SharedFlushOptions;
import io.tidemark.transport.tls.TlsFiles;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds a node's configuration from its settings, and checks that they agree with each other. */
final class NodeConfigParser {
  private static final long MIN_BUFFER_BYTES = 64 << 10;
  private static final long MIN_DISK_CAPACITY_BYTES = 1 << 20;
  private static final int MAX_EVENT_LOOPS = 256;
  private static final int MAX_MOVE_COUNT = 10_000;

  private final Map<String, String> settings;
  private final Path baseDirectory;

  NodeConfigParser(Map<String, String> settings, Path baseDirectory) {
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
    int nodeId = parseValue(NodeSetting.NODE_ID, SettingValues::parseNodeId);
    List<NodeInfo> nodes = parseValue(NodeSetting.NODES, SettingValues::parseNodes);
    List<Address> seeds = parseValue(NodeSetting.SEEDS,
        text -> SettingValues.splitEntries(text, "HOST:PORT").stream().map(fields -> Address.parse(fields[0]))
            .toList());
    NodeInfo ownNode = buildOwnNode(nodeId, nodes, seeds);
    Address ownAddress = ownNode.address();
    return new NodeConfig(clusterId, nodeId, ownNode, nodes, seeds,
        parseValue(NodeSetting.LISTEN_ADDRESS, text -> text.isEmpty() ? ownAddress : Address.parse(text)),
        parseValue(NodeSetting.KAFKA_LISTEN_ADDRESS,
            text -> parseBindAddress(text, ownNode.kafkaAddress(), NodeSetting.KAFKA_ADDRESS)),
        parseValue(NodeSetting.PEER_ADDRESSES, SettingValues::parsePeerAddresses),
        parseValue(NodeSetting.DATA_DIRECTORY, this::parsePath),
        parseValue(NodeSetting.WITNESS_DIRECTORY, this::parseOptionalPath),
        parseValue(NodeSetting.MARKER_DIRECTORY, this::parseOptionalPath),
        parseValue(NodeSetting.DISK_CAPACITY,
            text -> Units.parseSize(text) == 0 ? 0 : SettingValues.parseSize(text, MIN_DISK_CAPACITY_BYTES)),
        parseValue(NodeSetting.EVENT_LOOPS, text -> SettingValues.parseInteger(text, MAX_EVENT_LOOPS)),
        parseValue(NodeSetting.HEARTBEAT_INTERVAL, SettingValues::parseDuration),
        parseValue(NodeSetting.ELECTION_TIMEOUT, SettingValues::parseDuration),
        parseValue(NodeSetting.LEADER_STALL_TIMEOUT, SettingValues::parseDuration),
        parseValue(NodeSetting.TAIL_CACHE_BYTES, text -> SettingValues.parseSize(text, MIN_BUFFER_BYTES)),
        parseValue(NodeSetting.MAX_UNFLUSHED_BYTES, text -> SettingValues.parseSize(text, MIN_BUFFER_BYTES)),
        parseValue(NodeSetting.CATCH_UP_BYTES_PER_SECOND, Units::parseSize),
        parseValue(NodeSetting.LIMIT_READERS, SettingValues::parseBoolean),
        parseValue(NodeSetting.SCRUB_BYTES_PER_SECOND, Units::parseSize),
        parseValue(NodeSetting.DIRECT_IO, SettingValues::parseBoolean),
        parseValue(NodeSetting.ASYNC_WRITES, SettingValues::parseBoolean),
        parseValue(NodeSetting.REUSE_SEGMENTS, SettingValues::parseBoolean),
        parseValue(NodeSetting.SHARED_FLUSH, text -> SettingValues.parseMode(text, SharedFlushOptions.Mode.values())),
        parseValue(NodeSetting.SHARED_SEGMENT_BYTES, Units::parseSize),
        parseValue(NodeSetting.RACK_RELAY, text -> SettingValues.parseMode(text, RelayMode.values())),
        parseValue(NodeSetting.COALESCING, text -> SettingValues.parseMode(text, CoalescingMode.values())),
        parseValue(NodeSetting.BUSY_POLLING, SettingValues::parseBoolean),
        buildControllerConfig(), buildArchiveConfig(),
        parseValue(NodeSetting.TRUST_DISKS_AFTER, SettingValues::parseOptionalDuration),
        parseValue(NodeSetting.HTTP_LISTEN_ADDRESS,
            text -> parseBindAddress(text, ownNode.httpAddress(), NodeSetting.HTTP_ADDRESS)),
        parseValue(NodeSetting.INSECURE, SettingValues::parseBoolean), buildSecurityConfig());
  }

  private ArchiveConfig buildArchiveConfig() {
    // These values are validated outside parseValue, which would quote them in its message.
    Function<NodeSetting, String> getText = setting -> parseValue(setting, text -> text);
    return new ArchiveConfig(
        Stream.of(getText.apply(NodeSetting.ARCHIVE_ROOTS).split(",")).filter(uri -> !uri.isBlank())
            .map(ArchiveUris::normalizeUri).toList(),
        new S3Options(getText.apply(NodeSetting.ARCHIVE_ENDPOINT), getText.apply(NodeSetting.ARCHIVE_REGION),
            getText.apply(NodeSetting.ARCHIVE_ACCESS_KEY_ID), getText.apply(NodeSetting.ARCHIVE_SECRET_ACCESS_KEY)));
  }

  SecurityConfig buildSecurityConfig() {
    List<Path> files = Stream.of(NodeSetting.TLS_CA_FILE, NodeSetting.TLS_CERTIFICATE_FILE, NodeSetting.TLS_KEY_FILE)
        .flatMap(key -> parseValue(key, text -> text.isEmpty() ? Stream.<Path>empty() : Stream.of(parsePath(text))))
        .toList();
    if (!files.isEmpty() && files.size() < 3) {
      throw new IllegalArgumentException("set all of tls-ca-file, tls-certificate-file and tls-key-file, or none");
    }
    return new SecurityConfig(
        files.isEmpty() ? Optional.empty() : Optional.of(new TlsFiles(files.get(0), files.get(1), files.get(2))),
        parseValue(NodeSetting.ADMIN_USERS, text -> SettingValues.splitEntries(text, "NAME").stream()
            .map(fields -> Names.requireValidName("user name", fields[0])).collect(Collectors.toUnmodifiableSet())),
        parseValue(NodeSetting.ACCEPT_COMMON_NAMES, SettingValues::parseBoolean),
        parseValue(NodeSetting.MAX_CONNECTIONS, text -> SettingValues.parseInteger(text, Integer.MAX_VALUE)),
        parseValue(NodeSetting.AUTHENTICATION_TIMEOUT, SettingValues::parseDuration));
  }

  /** A founding member takes its rack and address from its entry in {@code nodes}, a joining node from two keys. */
  private NodeInfo buildOwnNode(int nodeId, List<NodeInfo> nodes, List<Address> seeds) {
    String rack = parseValue(NodeSetting.RACK, text -> text.isEmpty() ? text : Names.requireValidName("rack", text));
    Optional<Address> address = parseValue(NodeSetting.ADDRESS, SettingValues::parseOptionalAddress);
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
        parseValue(NodeSetting.KAFKA_ADDRESS, SettingValues::parseOptionalAddress),
        parseValue(NodeSetting.HTTP_ADDRESS, SettingValues::parseOptionalAddress));
  }

  private ControllerConfig buildControllerConfig() {
    return new ControllerConfig(parseValue(NodeSetting.REPAIR_DELAY, SettingValues::parseDuration),
        parseValue(NodeSetting.RACK_REPAIR_DELAY, SettingValues::parseDuration),
        parseValue(NodeSetting.MAX_MOVES, text -> SettingValues.parseInteger(text, MAX_MOVE_COUNT)),
        parseValue(NodeSetting.MAX_MOVES_PER_NODE, text -> SettingValues.parseInteger(text, MAX_MOVE_COUNT)),
        parseValue(NodeSetting.REBALANCE_DELAY, SettingValues::parseOptionalDuration),
        parseValue(NodeSetting.LEADER_BALANCE_INTERVAL, SettingValues::parseOptionalDuration),
        parseValue(NodeSetting.CATALOG_SNAPSHOT_RECORDS, text -> SettingValues.parseInteger(text, Integer.MAX_VALUE)));
  }

  /** A listener binds the address that it advertises, unless {@code text} gives another. */
  private static Optional<Address> parseBindAddress(String text, Optional<Address> advertised, NodeSetting setting) {
    if (text.isEmpty()) {
      return advertised;
    }
    if (advertised.isEmpty()) {
      throw new IllegalArgumentException("also set " + setting.getKey() + ", at which clients reach the listener");
    }
    return Optional.of(Address.parse(text));
  }

  private static void checkConsistency(NodeConfig config) {
    config.httpListenAddress().ifPresent(config::checkListenAddress);
    config.witnessDirectory().ifPresent(directory -> checkOutsideDataDirectory("witness", directory, config));
    config.markerDirectory().ifPresent(directory -> checkOutsideDataDirectory("marker", directory, config));
    if (config.electionTimeout().compareTo(config.heartbeatInterval().multipliedBy(2)) < 0) {
      throw new IllegalArgumentException("election-timeout=" + config.electionTimeout().toMillis()
          + "ms must be at least twice heartbeat-interval=" + config.heartbeatInterval().toMillis() + "ms");
    }
    config.checkListenAddress(config.listenAddress());
    config.kafkaListenAddress().ifPresent(config::checkListenAddress);
    List<Address> addresses = config.listListenAddresses();
    if (addresses.stream().distinct().count() < addresses.size()) {
      throw new IllegalArgumentException(
          "the native, HTTP and Kafka listeners have the addresses " + addresses + "; give each its own port");
    }
  }

  private static void checkOutsideDataDirectory(String fileKind, Path directory, NodeConfig config) {
    if (directory.startsWith(config.dataDirectory())) {
      throw new IllegalArgumentException(fileKind + "-directory=" + directory + " is under data-directory="
          + config.dataDirectory() + ", so restoring an old copy of the data would restore its " + fileKind + " too; "
          + "choose a directory that is never backed up or restored");
    }
  }

  <T> T parseValue(NodeSetting setting, Function<String, T> parser) {
    return parseValue(setting.getKey(), setting.getDefaultValue(), parser);
  }

  /** {@code defaultText} is null for a required setting. */
  <T> T parseValue(String key, @Nullable String defaultText, Function<String, T> parser) {
    String text = settings.containsKey(key) ? settings.get(key) : defaultText;
    if (text == null) {
      throw new IllegalArgumentException("the required setting " + key + " is missing");
    }
    try {
      return parser.apply(text);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "invalid " + key + "=" + Names.quote(text) + ": " + e.getMessage(), e);
    }
  }

  private Optional<Path> parseOptionalPath(String text) {
    return text.isEmpty() ? Optional.empty() : Optional.of(parsePath(text));
  }

  Path parsePath(String text) {
    if (text.isEmpty()) {
      throw new IllegalArgumentException("expected a path");
    }
    // Either would silently select a directory other than the intended one.
    if (text.startsWith("\"") || text.startsWith("'") || text.startsWith("~") || text.contains("$")
        || text.contains(" #")) {
      throw new IllegalArgumentException("write the path without quotes, '~', variables or a trailing comment");
    }
    return baseDirectory.resolve(Names.requireValidText("path", text)).toAbsolutePath().normalize();
  }

  private static NodeInfo findNode(List<NodeInfo> nodes, int nodeId) {
    return nodes.stream().filter(node -> node.nodeId() == nodeId).findFirst()
        .orElseThrow(() -> new IllegalArgumentException("node " + nodeId + " is not listed in the setting 'nodes', "
            + "whose ids are " + nodes.stream().map(NodeInfo::nodeId).toList()));
  }
}
