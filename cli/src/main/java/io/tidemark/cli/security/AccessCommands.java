package io.tidemark.cli.security;

import io.tidemark.api.JsonObject;
import io.tidemark.cli.command.ClientCommand;
import io.tidemark.cli.command.Converters;
import io.tidemark.cli.command.Table;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.model.Grant;
import io.tidemark.protocol.model.Identity;
import io.tidemark.protocol.model.Right;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tidemark access}. */
@Command(name = "access", description = "Manage what users may do with logs. Without a grant, access is denied.",
    subcommands = {AccessCommands.AddGrants.class, AccessCommands.RemoveGrants.class, AccessCommands.ListGrants.class,
        AccessCommands.ConfirmRights.class, AccessCommands.ShowIdentity.class})
public final class AccessCommands {
  private AccessCommands() {}

  /** A command that names the grants of one user on one pattern of logs. */
  abstract static class GrantCommand extends ClientCommand {
    @Parameters(index = "0", paramLabel = "USER", converter = Converters.NameConverter.class,
        description = "The name in the user's certificate or token.")
    private String user;

    @Parameters(index = "1", paramLabel = "RIGHT,...",
        description = "Any of append, read, checkpoint, snapshot and admin. No right implies another.")
    private String rights;

    @Parameters(index = "2", paramLabel = "LOG", description = "A log name, a prefix such as 'orders.*', or '*'.")
    private String logPattern;

    @Option(names = "--consumer", paramLabel = "NAME",
        description = "Required with the right checkpoint: a consumer name, a prefix such as 'search-*', or '*'.")
    private String consumerPattern = "";

    /** All grants are validated before the first change. */
    final void changeGrants(Consumer<Grant> change, String verb) {
      List<Right> parsed = Arrays.stream(rights.split(",", -1)).map(Right::parse).distinct().toList();
      if (parsed.contains(Right.CHECKPOINT) == consumerPattern.isEmpty()) {
        throw createUsageError("--consumer is required with the right checkpoint, and applies to no other right");
      }
      List<Grant> grants = parsed.stream()
          .map(right -> new Grant(user, right, logPattern, right == Right.CHECKPOINT ? consumerPattern : ""))
          .map(Grant::requireValid).toList();
      for (Grant grant : grants) {
        change.accept(grant);
        getOutput().printResult(JsonObject.fromRecord(grant), verb + " " + user + "'s right " + grant.right().getKey()
            + (grant.consumerPattern().isEmpty() ? "" : " for consumer " + consumerPattern) + " on " + logPattern
            + ".");
        getOutput().flush();
      }
    }
  }

  @Command(name = "grant", description = "Give a user rights. The logs need not exist yet.")
  static final class AddGrants extends GrantCommand {
    @Override
    protected void run(TidemarkClient client) {
      changeGrants(client.getAccess()::addGrant, "Granted");
    }
  }

  @Command(name = "revoke", description = "Remove grants, written as they were given. Open connections lose them too.")
  static final class RemoveGrants extends GrantCommand {
    @Override
    protected void run(TidemarkClient client) {
      changeGrants(client.getAccess()::removeGrant, "Revoked");
    }
  }

  @Command(name = "list", description = "List your own grants and those that you may manage.")
  static final class ListGrants extends ClientCommand {
    @Option(names = "--user", paramLabel = "USER", description = "Only the grants of this user.")
    private @Nullable String user;

    @Option(names = "--log", paramLabel = "LOG", description = "Only the grants that apply to this log.")
    private @Nullable String logName;

    @Override
    protected void run(TidemarkClient client) {
      List<Grant> grants = client.getAccess().listAccess().grants().stream()
          .filter(grant -> user == null || grant.user().equals(user))
          .filter(grant -> logName == null || Grant.matchesPattern(grant.logPattern(), logName)).toList();
      getOutput().printList(grants, JsonObject::fromRecord, new Table("USER", "RIGHT", "LOG", "CONSUMER"),
          (table, grant) -> table.addRow(grant.user(), grant.right(), grant.logPattern(), grant.consumerPattern()));
    }
  }

  @Command(name = "confirm",
      description = "Make the grants and tokens valid again after a disk restore. First repeat the lost revocations.")
  static final class ConfirmRights extends ClientCommand {
    @Override
    protected void run(TidemarkClient client) {
      client.getAccess().confirmRights();
      getOutput().printResult(new JsonObject().put("confirmed", true), "The listed grants and tokens are valid.");
    }
  }

  @Command(name = "whoami", description = "Print the identity that the cluster gives these credentials.")
  static final class ShowIdentity extends ClientCommand {
    @Override
    protected void run(TidemarkClient client) {
      Identity identity = client.getAccess().listAccess().identity();
      getOutput().printResult(JsonObject.fromRecord(identity), identity.kind() == Identity.Kind.UNRESTRICTED
          ? "unauthenticated: the cluster has no TLS, so it checks no rights"
          : identity.getActor());
    }
  }
}
