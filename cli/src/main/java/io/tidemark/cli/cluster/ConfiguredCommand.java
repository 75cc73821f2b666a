package io.tidemark.cli.cluster;

import io.tidemark.api.JsonObject;
import io.tidemark.cli.command.BaseCommand;
import io.tidemark.cli.command.CommandFailure;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.config.NodeSetting;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import picocli.CommandLine.Option;

/** A command on the one node that {@code --config} describes. */
abstract class ConfiguredCommand extends BaseCommand {
  @Option(names = "--config", required = true, paramLabel = "FILE", description = "The node's configuration file.")
  private Path configFile;

  /** Reads the file. With {@code insecure}, a non-loopback address is accepted whatever the file says. */
  final NodeConfig loadConfig(boolean insecure) throws IOException {
    try {
      return NodeConfig.load(configFile, insecure ? Map.of(NodeSetting.INSECURE.getKey(), "true") : Map.of());
    } catch (IllegalArgumentException e) {
      throw new CommandFailure("INVALID_CONFIGURATION", String.valueOf(e.getMessage()));
    }
  }

  static JsonObject describeNode(NodeConfig config) {
    return new JsonObject().put("cluster_id", config.clusterId()).putAll(JsonObject.fromRecord(config.getOwnNode()))
        .put("data_directory", config.dataDirectory());
  }
}
