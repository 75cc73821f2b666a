package io.tidemark.cli.security;

import io.tidemark.api.QuotaFormats;
import io.tidemark.cli.command.ClientCommand;
import io.tidemark.cli.command.Converters;
import io.tidemark.cli.command.Table;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.Units;
import io.tidemark.protocol.model.Identity;
import io.tidemark.protocol.model.Quota;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tidemark quota}. */
@Command(name = "quota", description = "Limit the traffic and the connections of users, on each node and read proxy.",
    subcommands = {QuotaCommands.SetQuota.class, QuotaCommands.RemoveQuota.class, QuotaCommands.ListQuotas.class})
public final class QuotaCommands {
  private QuotaCommands() {}

  @Command(name = "set", description = "Change the given limits of a user, also for its open connections.")
  static final class SetQuota extends ClientCommand {
    @Parameters(paramLabel = "USER", converter = Converters.NameConverter.class,
        description = "The name in the user's certificate or token.")
    private String user;

    @Option(names = "--append-bytes-per-second", paramLabel = "SIZE", converter = Converters.RateLimitConverter.class,
        description = "Delay appends beyond this rate, such as 10MiB; or 'unlimited'.")
    private @Nullable Long appendBytesPerSecond;

    @Option(names = "--read-bytes-per-second", paramLabel = "SIZE", converter = Converters.RateLimitConverter.class,
        description = "Delay reads beyond this rate, such as 50MiB; or 'unlimited'.")
    private @Nullable Long readBytesPerSecond;

    @Option(names = "--connections", paramLabel = "N", converter = Converters.CountLimitConverter.class,
        description = "Refuse further connections; or 'unlimited'. One client can need two per node.")
    private @Nullable Long connections;

    @Override
    protected void run(TidemarkClient client) {
      if (appendBytesPerSecond == null && readBytesPerSecond == null && connections == null) {
        throw createUsageError("give --append-bytes-per-second, --read-bytes-per-second or --connections");
      }
      if (client.getAccess().listAccess().identity().kind() == Identity.Kind.UNRESTRICTED) {
        getOutput().printNotice("The cluster has no TLS and so no users; the quota applies once it has.");
      }
      Quota quota = client.getAccess().updateQuota(user, Optional.ofNullable(appendBytesPerSecond),
          Optional.ofNullable(readBytesPerSecond), Optional.ofNullable(connections));
      getOutput().printResult(QuotaFormats.convertQuota(quota),
          "Quota of " + user + " per node: appends " + formatRate(quota.appendBytesPerSecond()) + ", reads "
              + formatRate(quota.readBytesPerSecond()) + ", connections " + formatCount(quota.connections()) + ".");
    }
  }

  @Command(name = "remove", description = "Remove all limits of a user.")
  static final class RemoveQuota extends ClientCommand {
    @Parameters(paramLabel = "USER", converter = Converters.NameConverter.class,
        description = "A user in 'quota list'.")
    private String user;

    @Override
    protected void run(TidemarkClient client) {
      client.getAccess().removeQuota(user);
      getOutput().printResult(QuotaFormats.convertQuota(Quota.createUnlimited(user)),
          "Removed the quota of " + user + ".");
    }
  }

  @Command(name = "list", description = "List your own quota, or all if you may manage them.")
  static final class ListQuotas extends ClientCommand {
    @Override
    protected void run(TidemarkClient client) {
      getOutput().printList(client.getAccess().listAccess().quotas(), QuotaFormats::convertQuota,
          new Table("USER", "APPENDS", "READS", "CONNECTIONS"),
          (table, quota) -> table.addRow(quota.user(), formatRate(quota.appendBytesPerSecond()),
              formatRate(quota.readBytesPerSecond()), formatCount(quota.connections())));
    }
  }

  private static String formatRate(long limit) {
    return limit == Quota.UNLIMITED ? QuotaFormats.UNLIMITED : Units.formatSize(limit) + "/s";
  }

  private static String formatCount(long limit) {
    return limit == Quota.UNLIMITED ? QuotaFormats.UNLIMITED : Long.toString(limit);
  }
}
