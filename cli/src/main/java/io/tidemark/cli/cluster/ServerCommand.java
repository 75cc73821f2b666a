package io.tidemark.cli.cluster;

import io.tidemark.api.JsonObject;
import io.tidemark.http.HttpListener;
import io.tidemark.kafka.KafkaListener;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.process.NodeProcess;
import io.tidemark.server.security.NodeTls;
import io.tidemark.server.warmup.WarmUpTrigger;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tidemark server}. */
@Command(name = "server", description = "Run a node until it receives SIGTERM. It logs to standard error.")
public final class ServerCommand extends ConfiguredCommand {
  @Option(names = "--insecure", description = "Allow a non-loopback address, although connections are neither "
      + "encrypted nor authenticated.")
  private boolean insecure;

  @Option(names = "--check", description = "Validate the configuration and its TLS files, print the settings and exit.")
  private boolean checkOnly;

  @Override
  protected void run() throws IOException, InterruptedException {
    NodeConfig config = loadConfig(insecure);
    if (checkOnly) {
      NodeTls.loadCredentials(config);
      getOutput().printJson(JsonObject.fromRecord(config).put("archive", config.archive().maskCredentials()));
      return;
    }
    try (NodeProcess process = NodeProcess.start(config, new WarmUpTrigger());
        HttpListener _ = HttpListener.start(config, process.getNode()).orElse(null)) {
      KafkaListener.start(config, process.getNode());
      if (getOutput().isJson()) {
        getOutput().printJson(describeNode(config));
        getOutput().flush();
      }
      process.awaitTermination();
    }
  }
}
