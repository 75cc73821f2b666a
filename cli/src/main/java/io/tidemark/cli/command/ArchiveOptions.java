package io.tidemark.cli.command;

import io.tidemark.archive.ArchiveReader;
import io.tidemark.archive.InstanceSelector;
import io.tidemark.archive.store.ArchiveException;
import io.tidemark.archive.store.ObjectStores;
import io.tidemark.archive.store.S3Options;
import io.tidemark.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import picocli.CommandLine.Option;

/** The options that select an archive. Credentials come from the AWS SDK's sources, never from an argument. */
public final class ArchiveOptions {
  @Option(names = "--uri", required = true, paramLabel = "URI",
      description = "The log setting archive-uri: s3://BUCKET/PREFIX or file:///PATH. For S3, set AWS_ACCESS_KEY_ID "
          + "and AWS_SECRET_ACCESS_KEY, or use a profile or an instance role.")
  private String uri = "";

  @Option(names = "--endpoint", paramLabel = "URL", description = "The address of an S3-compatible store.")
  private String endpoint = "";

  @Option(names = "--region", paramLabel = "NAME", description = "The bucket's region.")
  private String region = "";

  @Option(names = "--instance", paramLabel = "NAME",
      description = "Selects among several copies of a log, which the error without it lists: the name of an instance, "
          + "or a cluster id or a site for all its logs. Repeatable.")
  private List<String> instances = new ArrayList<>();

  /** Runs {@code action} with a reader that is closed afterwards. */
  public void useArchive(Consumer<ArchiveReader> action) {
    try (var stores = new ObjectStores(new S3Options(endpoint, region, "", ""))) {
      action.accept(new ArchiveReader(stores.openStore(uri)));
    } catch (ArchiveException e) {
      throw new CommandFailure(
          e.getKind() == ArchiveException.Kind.UNAVAILABLE ? "IO_ERROR" : ErrorCode.CORRUPT_DATA.name(),
          String.valueOf(e.getMessage()));
    }
  }

  /** Returns whether {@code --instance} was given. */
  public boolean hasSelectors() {
    return !instances.isEmpty();
  }

  public InstanceSelector createSelector(ArchiveReader reader) {
    return new InstanceSelector(reader, instances);
  }

  public CommandFailure createNoMatchFailure() {
    return new CommandFailure(ErrorCode.UNKNOWN_LOG.name(), "the archive at " + uri + " has no matching log");
  }
}
