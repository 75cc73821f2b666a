package io.tidemark.cli.command;

import io.tidemark.api.FilterArguments;
import io.tidemark.protocol.model.RecordFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select records. A record must match all of them. */
public final class FilterOptions {
  @Option(names = "--key", paramLabel = "TEXT", description = "Only records with this key.")
  private @Nullable String key;

  @Option(names = "--key-prefix", paramLabel = "TEXT", description = "Only records whose key starts with this text.")
  private @Nullable String keyPrefix;

  @Option(names = "--header", paramLabel = "NAME=VALUE", description = "Only records with this header. Repeatable.")
  private List<String> headers = new ArrayList<>();

  @Option(names = "--shard", paramLabel = "I/N", description = "Only key shard I of N. Shards count from 0.")
  private @Nullable String shard;

  public RecordFilter getFilter() {
    return FilterArguments.parseFilter(Optional.ofNullable(key), Optional.ofNullable(keyPrefix), headers,
        Optional.ofNullable(shard));
  }
}
