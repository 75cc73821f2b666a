package io.tidemark.cli.security;

import io.tidemark.api.JsonObject;
import io.tidemark.cli.command.ClientCommand;
import io.tidemark.cli.command.Converters;
import io.tidemark.cli.command.Table;
import io.tidemark.client.AccessAdmin;
import io.tidemark.client.TidemarkClient;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tidemark token}. */
@Command(name = "token", description = "Manage the tokens with which users authenticate without a certificate.",
    subcommands = {TokenCommands.Create.class, TokenCommands.ListTokens.class, TokenCommands.Revoke.class})
public final class TokenCommands {
  private TokenCommands() {}

  @Command(name = "create", description = "Create a token and print it once. The cluster stores only its hash.")
  static final class Create extends ClientCommand {
    @Parameters(index = "0", paramLabel = "USER", converter = Converters.NameConverter.class,
        description = "The user whose rights the token has.")
    private String user;

    @Option(names = "--valid-for", paramLabel = "DURATION", converter = Converters.TimeoutConverter.class,
        description = "When the token expires, such as 90d. Default: never.")
    private @Nullable Duration validity;

    @Override
    protected void run(TidemarkClient client) {
      AccessAdmin.NewToken created = client.getAccess().createToken(user, Optional.ofNullable(validity));
      if (!getOutput().isJson()) {
        getOutput().printNotice("Created token " + created.tokenId() + " for " + user + ". It is not shown again.");
      }
      getOutput().printResult(JsonObject.fromRecord(created).put("user", user), created.token());
    }
  }

  @Command(name = "list", description = "List the tokens, without their secrets.")
  static final class ListTokens extends ClientCommand {
    @Override
    protected void run(TidemarkClient client) {
      getOutput().printList(client.getAccess().listAccess().tokens(), JsonObject::fromRecord,
          new Table("ID", "USER", "CREATED", "EXPIRES"),
          (table, token) -> table.addRow(token.tokenId(), token.user(), Instant.ofEpochMilli(token.createdMillis()),
              token.expiresMillis() == 0 ? "never" : Instant.ofEpochMilli(token.expiresMillis())));
    }
  }

  @Command(name = "revoke", description = "Revoke a token, also for the connections that it has opened.")
  static final class Revoke extends ClientCommand {
    @Parameters(index = "0", paramLabel = "ID", description = "The token's id in 'token list'.")
    private String tokenId;

    @Override
    protected void run(TidemarkClient client) {
      client.getAccess().revokeToken(tokenId);
      getOutput().printResult(new JsonObject().put("token_id", tokenId).put("revoked", true),
          "Revoked token " + tokenId + ".");
    }
  }
}
