package io.tidemark.bench.cluster;

import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.server.config.ConfigFile;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.config.NodeSetting;
import io.tidemark.server.process.NodeProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One machine's part of a cluster with a {@link HostLayout}: a directory with one subdirectory per node. */
public record HostNodes(List<LocalNode> nodes) {
  private static final Pattern NODE_DIRECTORY = Pattern.compile("node-(\\d{1,9})");

  /** Returns the nodes in {@code directory}, whether or not they run; none if it does not exist. */
  public static HostNodes open(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      return new HostNodes(List.of());
    }
    Path root = directory.toRealPath();
    try (Stream<Path> paths = Files.list(root)) {
      return new HostNodes(paths.filter(path -> Files.exists(path.resolve(LocalNode.CONFIG_FILE)))
          .map(path -> NODE_DIRECTORY.matcher(path.getFileName().toString())).filter(Matcher::matches)
          .map(name -> new LocalNode(Integer.parseInt(name.group(1)), root.resolve(name.group())))
          .sorted(Comparator.comparingInt(LocalNode::getNodeId)).toList());
    }
  }

  /** Configures the machine's nodes and formats its founders. The other nodes join when they first start. */
  public static HostNodes create(Path directory, HostLayout layout, int hostIndex, Footprint footprint,
      Map<String, String> commonSettings) throws IOException {
    List<NodeInfo> members = layout.listNodes(hostIndex);
    Path root = Files.createDirectories(directory).toRealPath();
    long capacityBytes = (long) (Files.getFileStore(root).getUsableSpace() * LocalCluster.DEFAULT_FREE_SPACE_FRACTION)
        / members.size();
    Map<NodeInfo, Map<String, String>> settingsByNode = new LinkedHashMap<>();
    for (NodeInfo member : members) {
      Map<String, String> settings = new HashMap<>(ConfigFile.normalizeSettings(commonSettings));
      settings.putIfAbsent(NodeSetting.DISK_CAPACITY.getKey(), Long.toString(capacityBytes));
      settings.putAll(describeIdentity(layout, member));
      // Invalid settings must leave nothing behind, so that the corrected command succeeds.
      NodeConfig.parse(settings);
      settingsByNode.put(member, settings);
    }
    for (NodeInfo member : members) {
      LocalNode node = new LocalNode(member.nodeId(), root.resolve("node-" + member.nodeId()));
      footprint.configureNode(node, Objects.requireNonNull(settingsByNode.get(member)));
      if (layout.listFounders().contains(member)) {
        NodeProcess.format(node.loadConfig());
      }
    }
    return open(root);
  }

  /** Starts the nodes that do not run, and returns once each answers requests, with or without a majority. */
  public void start(Duration timeout) throws IOException {
    NodeStartup.startNodes(nodes, new NodeRequest.Ping(), timeout);
  }

  public HostNodes selectRack(String rack) throws IOException {
    List<LocalNode> selected = new ArrayList<>();
    for (LocalNode node : nodes) {
      if (node.loadConfig().getOwnNode().rack().equals(rack)) {
        selected.add(node);
      }
    }
    return new HostNodes(selected);
  }

  public void stop() throws IOException {
    NodeShutdown.stopNodes(nodes);
  }

  /** Kills the nodes and deletes their files, durability markers included. */
  public void destroy() throws IOException {
    for (LocalNode node : nodes) {
      node.kill();
    }
    for (LocalNode node : nodes) {
      NodeProcess.deleteDurabilityMarkers(node.loadConfig());
      DirectoryTrees.delete(node.getConfigFile().resolveSibling(""));
    }
  }

  private static Map<String, String> describeIdentity(HostLayout layout, NodeInfo member) {
    Map<String, String> settings = new HashMap<>();
    settings.put(NodeSetting.CLUSTER_ID.getKey(), layout.clusterId());
    settings.put(NodeSetting.NODE_ID.getKey(), Integer.toString(member.nodeId()));
    settings.put(NodeSetting.DATA_DIRECTORY.getKey(), "data");
    if (layout.listFounders().contains(member)) {
      settings.put(NodeSetting.NODES.getKey(), layout.listFounders().stream()
          .map(node -> node.nodeId() + "@" + node.rack() + "@" + node.address()).collect(Collectors.joining(",")));
    } else {
      settings.put(NodeSetting.SEEDS.getKey(), layout.getBootstrap());
      settings.put(NodeSetting.RACK.getKey(), member.rack());
      settings.put(NodeSetting.ADDRESS.getKey(), member.address().toString());
    }
    return settings;
  }
}
