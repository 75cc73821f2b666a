package io.tidemark.cli.admin;

import io.tidemark.api.JsonObject;
import io.tidemark.api.Results;
import io.tidemark.cli.command.Converters;
import io.tidemark.cli.command.LogCommand;
import io.tidemark.cli.command.RepeatedPerPartition;
import io.tidemark.cli.command.Table;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.message.Response;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tidemark session}. */
@Command(name = "session", description = "List and delete the named sessions of producers.",
    subcommands = {SessionCommands.ListSessions.class, SessionCommands.Delete.class})
public final class SessionCommands {
  private SessionCommands() {}

  @Command(name = "list", description = "List the named sessions, with their owners and last numbers.")
  static final class ListSessions extends LogCommand implements RepeatedPerPartition {
    @Override
    protected void run(TidemarkClient client) {
      getOutput().printList(client.getAdmin().listSessions(logName), JsonObject::fromRecord,
          new Table("NAME", "STATE", "LAST NUMBER", "ARCHIVED", "OWNER"),
          (table, session) -> table.addRow(session.name(), session.open() ? "open" : "closed",
              session.lastNumber().map(String::valueOf).orElse(""),
              session.lastArchivedNumber().map(String::valueOf).orElse(""), session.owner()));
    }
  }

  @Command(name = "delete", description = "Release a session name, fence its holder, and record that decision. The log "
      + "forgets the name's numbers, so input that is repeated under it is stored again.")
  static final class Delete extends LogCommand {
    @Parameters(index = "1", paramLabel = "NAME", converter = Converters.NameConverter.class,
        description = "The session's name.")
    private String sessionName;

    @Option(names = "--reason", required = true, paramLabel = "TEXT", converter = Converters.ReasonConverter.class,
        description = "Why, for the decision record.")
    private String reason;

    @Override
    protected void run(TidemarkClient client) {
      Response.SessionDeleted deletion = client.getAdmin().deleteSession(logName, sessionName, reason);
      getOutput().printResult(Results.convertSessionDeletion(logName, deletion),
          "Deleted session " + sessionName + " by decision " + deletion.decisionId() + ".");
    }
  }
}
