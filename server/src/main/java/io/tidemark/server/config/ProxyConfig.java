package io.tidemark.server.config;

import io.tidemark.protocol.Names;
import io.tidemark.protocol.model.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * The settings of a read proxy. Apart from {@code bootstrap} and the cache's disk, its keys are those of a node.
 *
 * @param clusterId the only cluster to serve, or empty for that of the bootstrap nodes
 * @param address where readers and other proxies reach it
 * @param httpAddress where HTTP readers reach it. It listens on that port of the host of {@code listenAddress}
 * @param kafkaAddress the same for Kafka consumers
 * @param tailCacheBytes the memory for the records of all logs together; absent for a share of the host's
 * @param cacheBytes the disk space in {@code cacheDirectory} for the records that late readers still need
 */
public record ProxyConfig(String clusterId, List<Address> bootstrap, Address address, Address listenAddress,
    Optional<Address> httpAddress, Optional<Address> kafkaAddress,
    String rack, int eventLoopCount, Optional<Long> tailCacheBytes, Path cacheDirectory, long cacheBytes,
    SecurityConfig security) {
  private static final List<String> KEYS = List.of("bootstrap", "address", "rack", "listen-address", "http-address",
      "kafka-address", "cluster-id",
      "event-loops", "tail-cache-bytes", "cache-directory", "cache-bytes", "tls-ca-file", "tls-certificate-file",
      "tls-key-file", "accept-common-names",
      "max-connections", "authentication-timeout", "insecure");
  /** The cache is not in /tmp, which is often in memory. */
  private static final Map<String, String> DEFAULTS =
      Map.of("cache-directory", "/var/tmp", "cache-bytes", "16GiB", "max-connections", "4096");
  private static final long MIN_CACHE_BYTES = 4 << 10;
  private static final int MAX_EVENT_LOOPS = 64;

  /** Reads a properties file, and replaces some of its values with {@code overrides}. */
  public static ProxyConfig load(Path file, Map<String, String> overrides) throws IOException {
    return readFile(file, settings -> {
      settings.putAll(overrides);
      return parse(settings, file.toAbsolutePath().resolveSibling(""));
    });
  }

  /** Returns whether the properties file sets {@code bootstrap}. Throws like {@link #load}. */
  public static boolean hasBootstrap(Path file) throws IOException {
    return readFile(file, settings -> settings.containsKey("bootstrap"));
  }

  private static <T> T readFile(Path file, Function<Map<String, String>, T> parser) throws IOException {
    try {
      return parser.apply(ConfigFile.readSettings(file, ProxyConfig::findKey));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
  }

  /** Parses settings whose paths are relative to the working directory, or throws {@link IllegalArgumentException}. */
  public static ProxyConfig parse(Map<String, String> settings) {
    return parse(settings, Path.of(""));
  }

  private static ProxyConfig parse(Map<String, String> settings, Path baseDirectory) {
    Map<String, String> values = new HashMap<>(DEFAULTS);
    settings.forEach((key, value) -> values.put(findKey(key), value.strip()));
    var parser = new NodeConfigParser(values, baseDirectory);
    SecurityConfig security = parser.buildSecurityConfig();
    Address address = parser.parseValue("address", null, ProxyConfig::parseAdvertisedAddress);
    Address listenAddress = parser.parseValue("listen-address", address.toString(), Address::parse);
    NodeConfig.checkListenAddress(listenAddress, parser.parseValue(NodeSetting.INSECURE, SettingValues::parseBoolean),
        security);
    // Certificates name their cluster, so they cannot be checked without it.
    String clusterId = parser.parseValue("cluster-id", security.tlsFiles().isPresent() ? null : "",
        text -> text.isEmpty() ? text : Names.requireValidName("cluster id", text));
    return new ProxyConfig(clusterId,
        parser.parseValue("bootstrap", null, text -> Arrays.stream(text.split(",")).map(Address::parse).toList()),
        address, listenAddress, parser.parseValue(NodeSetting.HTTP_ADDRESS, SettingValues::parseOptionalAddress),
        parser.parseValue(NodeSetting.KAFKA_ADDRESS, SettingValues::parseOptionalAddress),
        parser.parseValue("rack", null, text -> Names.requireValidName("rack", text)),
        parser.parseValue(NodeSetting.EVENT_LOOPS, text -> SettingValues.parseInteger(text, MAX_EVENT_LOOPS)),
        parser.parseValue("tail-cache-bytes", "",
            text -> text.isEmpty() ? Optional.empty() : Optional.of(SettingValues.parseSize(text, MIN_CACHE_BYTES))),
        parser.parseValue("cache-directory", null, parser::parsePath),
        parser.parseValue("cache-bytes", null, text -> SettingValues.parseSize(text, 0)),
        security);
  }

  private static Address parseAdvertisedAddress(String text) {
    Address address = Address.parse(text);
    if (address.host().equals("0.0.0.0") || address.host().equals("::")) {
      throw new IllegalArgumentException("readers cannot connect to a wildcard address; set it as listen-address");
    }
    return address;
  }

  private static String findKey(String key) {
    String canonicalKey = key.strip().toLowerCase(Locale.ROOT);
    if (!KEYS.contains(canonicalKey)) {
      throw new IllegalArgumentException("unknown proxy setting " + Names.quote(key) + "; the settings are " + KEYS);
    }
    return canonicalKey;
  }
}
