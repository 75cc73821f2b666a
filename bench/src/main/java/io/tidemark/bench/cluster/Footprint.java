package io.tidemark.bench.cluster;

import io.tidemark.server.config.ConfigFile;
import io.tidemark.server.config.NodeSetting;
import java.io.IOException;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/** How much memory and how many threads each node of a local cluster uses. */
public enum Footprint {
  /** The production defaults. */
  STANDARD,
  /** One event loop, small buffers, fewer heartbeats and no optimizing compiler. Too slow to measure peak rates. */
  SMALL;

  /** The highest number of nodes on one machine that get the standard footprint by default. */
  public static final int MAX_STANDARD_NODE_COUNT = 16;
  private static final Map<NodeSetting, String> SMALL_SETTINGS = Map.of(NodeSetting.EVENT_LOOPS, "1",
      NodeSetting.TAIL_CACHE_BYTES, "4MiB", NodeSetting.MAX_UNFLUSHED_BYTES, "8MiB", NodeSetting.SCRUB_BYTES_PER_SECOND,
      "1MiB", NodeSetting.HEARTBEAT_INTERVAL, "150ms", NodeSetting.ELECTION_TIMEOUT, "500ms");

  public static Footprint chooseDefault(int nodeCount) {
    return nodeCount > MAX_STANDARD_NODE_COUNT ? SMALL : STANDARD;
  }

  /** Returns the footprint with which a node was created. */
  public static Footprint detect(LocalNode node) {
    return Files.exists(node.getJvmOptionsFile()) ? SMALL : STANDARD;
  }

  /** Returns the name as it is written on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Writes the files of a new node. Keys in {@code settings} take precedence over those of this footprint. */
  void configureNode(LocalNode node, Map<String, String> settings) throws IOException {
    Map<String, String> allSettings = new HashMap<>(settings);
    Files.createDirectories(node.getConfigFile().resolveSibling(""));
    if (this == SMALL) {
      SMALL_SETTINGS.forEach((setting, value) -> allSettings.putIfAbsent(setting.getKey(), value));
      Files.write(node.getJvmOptionsFile(),
          Files.readAllBytes(LaunchedCommand.getHome().resolve("conf", "small-jvm.options")));
    }
    ConfigFile.writeSettings(node.getConfigFile(), allSettings);
  }
}
