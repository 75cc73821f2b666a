package io.tidemark.cli.admin;

import io.tidemark.api.JsonObject;
import io.tidemark.cli.command.Converters;
import io.tidemark.cli.command.Formats;
import io.tidemark.cli.command.LogCommand;
import io.tidemark.cli.command.PositionOptions;
import io.tidemark.cli.command.RepeatedPerPartition;
import io.tidemark.cli.command.Table;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.Units;
import io.tidemark.protocol.model.SnapshotInfo;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tidemark snapshot}. */
@Command(name = "snapshot", description = "Publish, list and fetch the snapshots that stand for deleted records.",
    subcommands = {SnapshotCommands.Publish.class, SnapshotCommands.ListSnapshots.class, SnapshotCommands.Fetch.class})
public final class SnapshotCommands {
  private SnapshotCommands() {}

  @Command(name = "publish", description = "Publish a snapshot, which allows deleting the records below its offset.")
  static final class Publish extends LogCommand {
    @Option(names = "--offset", required = true, paramLabel = "OFFSET",
        converter = Converters.NonNegativeConverter.class,
        description = "The first offset that the snapshot does not cover.")
    private long offset;

    @Option(names = "--file", paramLabel = "FILE", description = "Store this file on the log's replicas.")
    private @Nullable Path file;

    @Option(names = "--uri", paramLabel = "URI", description = "Record that the snapshot is kept here, unchecked.")
    private @Nullable String uri;

    @Option(names = "--kind", paramLabel = "KIND", converter = Converters.NameConverter.class,
        description = "Which consumers can restore from it. Default: " + SnapshotInfo.DEFAULT_KIND + ".")
    private String kind = SnapshotInfo.DEFAULT_KIND;

    @Option(names = "--size", paramLabel = "SIZE", converter = Converters.SizeConverter.class,
        description = "With --uri: the snapshot's size.")
    private long sizeBytes;

    @Option(names = "--sha256", paramLabel = "HEX", description = "The snapshot's SHA-256, as its writer computed it. "
        + "A --file with other content is refused.")
    private @Nullable String sha256;

    @Mixin
    private PositionOptions position = new PositionOptions();

    @Override
    protected void run(TidemarkClient client) {
      if (file != null && "".equals(sha256)) {
        throw createUsageError("--sha256 is empty; pass the 64 hexadecimal digits that the file's writer computed");
      }
      String expectedSha256 = Objects.requireNonNullElse(sha256, "");
      SnapshotInfo snapshot;
      if (uri != null && file == null) {
        snapshot = position.getSnapshots(client).publishExternalSnapshot(logName, offset, kind, uri, sizeBytes,
            expectedSha256.toLowerCase(Locale.ROOT));
      } else if (file != null && uri == null && sizeBytes == 0) {
        try (var progress = new ProgressLine(getOutput())) {
          snapshot =
              position.getSnapshots(client).publishSnapshot(logName, offset, kind, file, expectedSha256, progress);
        }
      } else {
        throw createUsageError("pass either --file, or --uri with an optional --size");
      }
      getOutput().printResult(JsonObject.fromRecord(snapshot), "Published " + describeWithContent(snapshot) + ".");
    }
  }

  @Command(name = "list", description = "List the retained snapshots in the order of their offsets.")
  static final class ListSnapshots extends LogCommand implements RepeatedPerPartition {
    @Override
    protected void run(TidemarkClient client) {
      getOutput().printList(client.getSnapshots().listSnapshots(logName), JsonObject::fromRecord,
          new Table("ID", "OFFSET", "KIND", "FORM", "SIZE", "PUBLISHED", "ACTOR", "URI"),
          (table, snapshot) -> table.addRow(snapshot.snapshotId(), snapshot.offset(), snapshot.kind(), snapshot.form(),
              Units.formatSize(snapshot.sizeBytes()), Formats.formatTime(snapshot.timeMillis()), snapshot.actor(),
              snapshot.uri()));
    }
  }

  @Command(name = "fetch", description = "Download a stored snapshot.")
  static final class Fetch extends LogCommand {
    @Parameters(index = "1", paramLabel = "ID", converter = Converters.NonNegativeConverter.class,
        description = "The snapshot's id.")
    private long snapshotId;

    @Option(names = "--output", required = true, paramLabel = "FILE",
        description = "The file to write. It is replaced atomically, once the SHA-256 has been checked.")
    private Path outputFile;

    @Override
    protected void run(TidemarkClient client) {
      SnapshotInfo snapshot;
      try (var progress = new ProgressLine(getOutput())) {
        snapshot = client.getSnapshots().fetchSnapshot(logName, snapshotId, outputFile, progress);
      }
      getOutput().printResult(JsonObject.fromRecord(snapshot).put("output", outputFile),
          "Wrote " + describeWithContent(snapshot) + " to " + outputFile + ".");
    }
  }

  private static String describeWithContent(SnapshotInfo snapshot) {
    return Formats.describeSnapshot(snapshot) + (snapshot.sha256().isEmpty()
        ? ""
        : " (" + Units.formatSize(snapshot.sizeBytes()) + ", SHA-256 " + snapshot.sha256() + ")");
  }
}
