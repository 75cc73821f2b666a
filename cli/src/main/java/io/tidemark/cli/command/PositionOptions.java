package io.tidemark.cli.command;

import io.tidemark.api.TextArguments;
import io.tidemark.client.PositionToken;
import io.tidemark.client.ReadOptions;
import io.tidemark.client.SnapshotClient;
import io.tidemark.client.TidemarkAdmin;
import io.tidemark.client.TidemarkClient;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options by which a command that can skip or delete records names the state that its caller saw. */
public final class PositionOptions {
  @Option(names = "--position-token", paramLabel = "TOKEN",
      description = "Fail if the state that 'read' saw when it returned this token is outdated.")
  private @Nullable String tokenText;

  @Option(names = "--force", description = "Proceed without --position-token after a rewind or a restore.")
  private boolean force;

  public TidemarkAdmin getAdmin(TidemarkClient client) {
    return findToken().map(client::getAdmin).orElseGet(client::getAdmin);
  }

  public SnapshotClient getSnapshots(TidemarkClient client) {
    return findToken().map(client::getSnapshots).orElseGet(client::getSnapshots);
  }

  public ReadOptions addToken(ReadOptions options) {
    return findToken().map(options::positionToken).orElse(options);
  }

  public Optional<PositionToken> findToken() {
    return TextArguments.selectToken(Optional.ofNullable(tokenText).map(PositionToken::parse), force);
  }
}
