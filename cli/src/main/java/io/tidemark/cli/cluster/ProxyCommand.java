package io.tidemark.cli.cluster;

import io.tidemark.api.ClusterResults;
import io.tidemark.api.JsonObject;
import io.tidemark.cli.command.BaseCommand;
import io.tidemark.cli.command.ClientCommand;
import io.tidemark.cli.command.CommandFailure;
import io.tidemark.cli.command.Table;
import io.tidemark.client.TidemarkClient;
import io.tidemark.http.ProxyHttpListener;
import io.tidemark.kafka.ProxyKafkaListener;
import io.tidemark.protocol.Units;
import io.tidemark.protocol.model.ProxyInfo;
import io.tidemark.server.config.ProxyConfig;
import io.tidemark.server.process.ProxyProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tidemark proxy}. */
@Command(name = "proxy", description = "Run a read proxy, which serves the readers near it from one copy of each log.",
    subcommands = ProxyCommand.ListProxies.class)
public final class ProxyCommand extends BaseCommand {
  @Option(names = "--config", paramLabel = "FILE", description = "The configuration file. Options replace its values.")
  private @Nullable Path configFile;

  @Option(names = "--address", paramLabel = "HOST:PORT", description = "Where readers reach the proxy.")
  private @Nullable String address;

  @Option(names = "--rack", paramLabel = "RACK", description = "The rack whose readers use the proxy.")
  private @Nullable String rack;

  @Option(names = "--insecure", description = "Allow a non-loopback address without TLS.")
  private boolean insecure;

  @Override
  protected void run() throws IOException, InterruptedException {
    ProxyConfig config = loadConfig();
    try (ProxyProcess process = ProxyProcess.start(config);
        ProxyHttpListener _ = ProxyHttpListener.start(config, process).orElse(null)) {
      ProxyKafkaListener.start(config, process);
      if (getOutput().isJson()) {
        getOutput().printJson(new JsonObject().put("address", config.address().toString()).put("rack", config.rack()));
        getOutput().flush();
      }
      new CountDownLatch(1).await();
    }
  }

  private ProxyConfig loadConfig() throws IOException {
    Map<String, String> settings = new HashMap<>();
    // The environment holds only a default, which must not replace the file's value.
    if (hasClusterOption() || configFile == null || !hasBootstrap(configFile)) {
      findBootstrap().ifPresent(bootstrap -> settings.put("bootstrap", bootstrap));
    }
    if (configFile == null && (settings.isEmpty() || address == null || rack == null)) {
      throw createUsageError("give --config, or all of --bootstrap, --address and --rack");
    }
    if (configFile == null && loadCredentials().tls().isPresent()) {
      throw createUsageError("under TLS, a read proxy needs --config with cluster-id, tls-ca-file, "
          + "tls-certificate-file and tls-key-file");
    }
    Optional.ofNullable(address).ifPresent(value -> settings.put("address", value));
    Optional.ofNullable(rack).ifPresent(value -> settings.put("rack", value));
    if (insecure) {
      settings.put("insecure", "true");
    }
    try {
      return configFile == null ? ProxyConfig.parse(settings) : ProxyConfig.load(configFile, settings);
    } catch (IllegalArgumentException e) {
      throw createConfigFailure(e);
    }
  }

  private static boolean hasBootstrap(Path file) throws IOException {
    try {
      return ProxyConfig.hasBootstrap(file);
    } catch (IllegalArgumentException e) {
      throw createConfigFailure(e);
    }
  }

  private static CommandFailure createConfigFailure(IllegalArgumentException cause) {
    return new CommandFailure("INVALID_CONFIGURATION", String.valueOf(cause.getMessage()));
  }

  @Command(name = "list", description = "Show each read proxy, with its state, its cache and its readers.")
  static final class ListProxies extends ClientCommand {
    @Override
    protected void run(TidemarkClient client) {
      getOutput().printList(client.getClusterAdmin().listProxyStates(), ClusterResults::convertProxy,
          new Table("ADDRESS", "RACK", "STATE", "LAG", "CACHE", "READERS", "SLOWEST READER"),
          (table, proxy) -> table.addRow(proxy.address(), proxy.rack(), JsonObject.formatEnum(proxy.getState()),
              proxy.lagRecords(), Units.formatSize(proxy.usage().memoryBytes() + proxy.usage().diskBytes()),
              proxy.readerCount(),
              proxy.usage().readers().stream().findFirst().map(ListProxies::describeReader).orElse("-")));
    }

    private static String describeReader(ProxyInfo.ReaderLag reader) {
      return (reader.consumerName().isEmpty() ? "" : reader.consumerName() + " of ") + reader.logName() + ", "
          + reader.lagRecords() + " records behind";
    }
  }
}
