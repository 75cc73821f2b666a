package io.tidemark.cli.command;

import io.tidemark.client.ClientOptions;
import io.tidemark.client.TidemarkClient;
import io.tidemark.transport.Credentials;
import java.io.IOException;
import java.time.Duration;

/** A command that sends requests to the cluster in {@code --cluster} or {@code --bootstrap}. */
public abstract class ClientCommand extends BaseCommand {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);

  @Override
  protected final void run() throws IOException, InterruptedException {
    String bootstrap = findBootstrap().orElseThrow(() -> createUsageError("no cluster is selected; pass --cluster "
        + "DIRECTORY or --bootstrap HOST:PORT, or set TIDEMARK_CLUSTER or TIDEMARK_BOOTSTRAP"));
    Duration timeout = getTimeout(DEFAULT_TIMEOUT);
    ClientOptions.Builder builder = ClientOptions.builder().requestTimeout(timeout).appendTimeout(timeout);
    readVariable("TIDEMARK_CLUSTER_ID").ifPresent(builder::clusterId);
    readVariable("TIDEMARK_RACK").ifPresent(builder::rack);
    Preloader.awaitCompletion();
    Credentials credentials = loadCredentials();
    credentials.tls().ifPresent(builder::tls);
    if (!credentials.token().isEmpty()) {
      builder.token(credentials.token());
    }
    ClientOptions options = builder.build();
    try (TidemarkClient client = TidemarkClient.connect(bootstrap, options)) {
      runOnSelection(client);
    }
  }

  /** Lets a command that names a log run once, or for each partition. */
  protected void runOnSelection(TidemarkClient client) throws IOException, InterruptedException {
    run(client);
  }

  /** Runs the command with a client that is closed afterwards. */
  protected abstract void run(TidemarkClient client) throws IOException, InterruptedException;
}
