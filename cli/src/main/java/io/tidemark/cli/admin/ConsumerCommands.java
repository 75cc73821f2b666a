package io.tidemark.cli.admin;

import io.tidemark.api.FilterArguments;
import io.tidemark.api.JsonObject;
import io.tidemark.api.Results;
import io.tidemark.cli.command.Converters;
import io.tidemark.cli.command.FilterOptions;
import io.tidemark.cli.command.Formats;
import io.tidemark.cli.command.LogCommand;
import io.tidemark.cli.command.PositionOptions;
import io.tidemark.cli.command.RepeatedPerPartition;
import io.tidemark.cli.command.Table;
import io.tidemark.client.ConsumerRegistration;
import io.tidemark.client.PositionToken;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.Units;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.ConsumerInfo;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tidemark consumer}. */
@Command(name = "consumer", description = "Manage the consumers whose checkpoints keep records from being deleted.",
    subcommands = {ConsumerCommands.Register.class, ConsumerCommands.ListConsumers.class,
        ConsumerCommands.Checkpoint.class, ConsumerCommands.Rewind.class, ConsumerCommands.Evict.class,
        ConsumerCommands.Resume.class, ConsumerCommands.Unregister.class})
public final class ConsumerCommands {
  private ConsumerCommands() {}

  /** A command whose second parameter is the name of a consumer. */
  abstract static class ConsumerCommand extends LogCommand {
    @Parameters(index = "1", paramLabel = "NAME", converter = Converters.ConsumerNameConverter.class,
        description = "The consumer's name.")
    String consumerName;

    final JsonObject convertConsumer(ConsumerInfo consumer) {
      return Results.convertLogResult(logName, consumer);
    }
  }

  @Command(name = "register", description = "Register a new or evicted consumer.")
  static final class Register extends ConsumerCommand {
    @Option(names = "--from", required = true, paramLabel = "OFFSET", converter = Converters.StartOffsetConverter.class,
        description = "The first checkpoint: an offset, 'floor' or 'end'.")
    private long fromOffset;

    @Option(names = "--evictable", description = "Let the log evict the consumer rather than refuse appends.")
    private boolean evictable;

    @Option(names = "--snapshot-kind", paramLabel = "KIND", converter = Converters.NameConverter.class,
        description = "The kind of snapshot that the consumer can restore from.")
    private String snapshotKind = "";

    @Option(names = "--owner", paramLabel = "TEXT", description = "Whom to contact when the consumer holds the floor.")
    private String owner = "";

    @Option(names = "--shards", paramLabel = "N", description = "Divide the keys into N shards, for 'read --join'.")
    private @Nullable String shardCount;

    @Mixin
    private FilterOptions filter = new FilterOptions();

    @Mixin
    private PositionOptions position = new PositionOptions();

    @Override
    protected void run(TidemarkClient client) {
      ConsumerInfo consumer = position.getAdmin(client).registerConsumer(logName,
          new ConsumerRegistration(consumerName, fromOffset, evictable, snapshotKind, owner, filter.getFilter(),
              shardCount == null ? 0 : FilterArguments.parseShardCount(shardCount)));
      getOutput().printResult(convertConsumer(consumer), "Registered " + describeProtection(consumer) + " consumer "
          + consumerName + " at offset " + consumer.checkpointOffset() + ".");
    }
  }

  @Command(name = "list", description = "List the registered and the evicted consumers.")
  static final class ListConsumers extends LogCommand implements RepeatedPerPartition {
    @Override
    protected void run(TidemarkClient client) {
      getOutput().printList(client.getAdmin().listConsumers(logName), JsonObject::fromRecord,
          new Table("NAME", "STATE", "CHECKPOINT", "LAG RECORDS", "LAG SIZE", "LAG TIME", "CLASS", "SNAPSHOT KIND",
              "OWNER"),
          (table, consumer) -> table.addRow(consumer.name(),
              consumer.awaitsResume() ? "awaits resume" : consumer.state(), consumer.checkpointOffset(),
              consumer.lagRecords(), Units.formatSize(consumer.lagBytes()), Formats.formatMillis(consumer.lagMillis()),
              describeProtection(consumer), consumer.snapshotKind(), consumer.owner()));
    }
  }

  @Command(name = "checkpoint", description = "Move a checkpoint forward. Records below it may then be deleted.")
  static final class Checkpoint extends ConsumerCommand {
    @Parameters(index = "2", paramLabel = "OFFSET", converter = Converters.NonNegativeConverter.class,
        description = "The next offset that the consumer needs.")
    private long offset;

    @Mixin
    private PositionOptions position = new PositionOptions();

    @Override
    protected void run(TidemarkClient client) {
      long storedOffset = offset == 0 ? client.getAdmin().resolveLog(logName).resolveOffset(offset) : offset;
      position.getAdmin(client).checkpointConsumer(logName, consumerName, offset);
      getOutput().printResult(Results.convertCheckpoint(logName, consumerName, storedOffset),
          "Moved the checkpoint of " + consumerName + " to offset " + storedOffset + ".");
    }
  }

  @Command(name = "rewind", description = "Move a checkpoint back, and fence the consumer's running instance.")
  static final class Rewind extends ConsumerCommand {
    @Parameters(index = "2", paramLabel = "OFFSET", converter = Converters.NonNegativeConverter.class,
        description = "The new checkpoint, at or above the floor.")
    private long offset;

    @Override
    protected void run(TidemarkClient client) {
      ConsumerInfo consumer = client.getAdmin().rewindConsumer(logName, consumerName, offset);
      getOutput().printResult(Results.convertRewind(logName, consumer),
          "Rewound " + consumerName + " to offset " + consumer.checkpointOffset() + "." + consumer.kafkaSuspension()
              .map(suspension -> "\nThe " + suspension.formatDescription(logName, consumerName) + ".").orElse(""));
    }
  }

  @Command(name = "resume", description = "Accept Kafka commits without a generation again, after a rewind or a "
      + "restore. Stop the consumer's readers with assign first.")
  static final class Resume extends ConsumerCommand implements RepeatedPerPartition {
    @Override
    public boolean changesLog() {
      return true;
    }

    @Override
    protected void run(TidemarkClient client) {
      ConsumerInfo consumer = client.getAdmin().resumeConsumer(logName, consumerName);
      getOutput().printResult(convertConsumer(consumer), "Consumer " + consumerName
          + " accepts Kafka commits without a generation. Its checkpoint is " + consumer.checkpointOffset() + ".");
    }
  }

  @Command(name = "evict", description = "Stop a consumer from holding the floor, and record that decision.")
  static final class Evict extends ConsumerCommand implements RepeatedPerPartition {
    @Option(names = "--reason", paramLabel = "TEXT", converter = Converters.ReasonConverter.class,
        description = "Why, for the decision record. Required without --dry-run.")
    private @Nullable String reason;

    @Option(names = "--dry-run", description = "Show the effect and change nothing.")
    private boolean dryRun;

    @Mixin
    private PositionOptions position = new PositionOptions();

    @Override
    public boolean changesLog() {
      return !dryRun;
    }

    @Override
    public Optional<PositionToken> findToken() {
      return position.findToken();
    }

    @Override
    protected void run(TidemarkClient client) {
      Response.Eviction eviction;
      if (dryRun) {
        eviction = client.getAdmin().previewEviction(logName, consumerName);
      } else if (reason != null) {
        eviction = position.getAdmin(client).evictConsumer(logName, consumerName, reason);
      } else {
        throw createUsageError("Missing required option: '--reason=TEXT'");
      }
      JsonObject result = Results.convertEviction(logName, eviction, dryRun);
      String title = dryRun
          ? "Dry run: nothing was changed. Evicting " + consumerName + " would give:"
          : "Evicted " + consumerName + " by decision " + eviction.decisionId() + ".";
      getOutput().printResult(result, title + "\n" + new Table()
          .addRow("checkpoint", eviction.consumer().checkpointOffset())
          .addRow("safe limit", eviction.safeLimitOffset())
          .addRow("released", Units.formatSize(eviction.releasedBytes()) + (eviction.releasedBytes() > 0 ? ""
              : "; it does not hold the floor alone, see 'tidemark retention explain " + logName + "'"))
          .addRow("restores from", describeRestore(eviction)).formatRows());
    }

    private String describeRestore(Response.Eviction eviction) {
      String kind = eviction.consumer().snapshotKind();
      if (kind.isEmpty()) {
        return eviction.snapshot().map(Formats::describeSnapshot).orElse("no present snapshot");
      }
      return eviction.snapshot().filter(snapshot -> snapshot.kind().equals(kind))
          .map(snapshot -> Formats.describeSnapshot(snapshot)
              + (snapshot.offset() < eviction.safeLimitOffset() ? ", until the log uses 90% of its budget" : ""))
          .orElse("nothing: no snapshot of kind '" + kind + "' remains after the next cut; publish a newer one");
    }
  }

  @Command(name = "unregister", description = "Remove a consumer, and record that decision.")
  static final class Unregister extends ConsumerCommand {
    @Mixin
    private PositionOptions position = new PositionOptions();

    @Override
    protected void run(TidemarkClient client) {
      position.getAdmin(client).unregisterConsumer(logName, consumerName);
      getOutput().printResult(Results.convertUnregistration(logName, consumerName),
          "Unregistered " + consumerName + ".");
    }
  }

  private static String describeProtection(ConsumerInfo consumer) {
    return consumer.evictable() ? "evictable" : "protected";
  }
}
