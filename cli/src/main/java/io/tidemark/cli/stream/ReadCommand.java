package io.tidemark.cli.stream;

import io.tidemark.api.TextArguments;
import io.tidemark.cli.command.Converters;
import io.tidemark.cli.command.FilterOptions;
import io.tidemark.cli.command.LogCommand;
import io.tidemark.cli.command.Output;
import io.tidemark.cli.command.PositionOptions;
import io.tidemark.client.LogConsumer;
import io.tidemark.client.LogReader;
import io.tidemark.client.LogRecord;
import io.tidemark.client.PartitionBatch;
import io.tidemark.client.PartitionedReader;
import io.tidemark.client.PositionToken;
import io.tidemark.client.ReadOptions;
import io.tidemark.client.RecordBatch;
import io.tidemark.client.ShardedConsumer;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Partitions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Iterator;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tidemark read}. */
@Command(name = "read", description = "Print records as offset, key and value, separated by tabs, up to the end that "
    + "the log has when the command starts.")
public final class ReadCommand extends LogCommand {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);
  /** With {@code --follow}, the input of one run of {@code --exec} ends after this time, so the checkpoint advances. */
  private static final long MAX_EXEC_INPUT_NANOS = Duration.ofSeconds(1).toNanos();

  @Option(names = "--from", paramLabel = "OFFSET", converter = Converters.StartOffsetConverter.class,
      description = "Start at an offset, at 'floor' (the default) or at 'end'.")
  private @Nullable Long fromOffset;

  @Option(names = "--from-time", paramLabel = "TIME", converter = Converters.TimeConverter.class,
      description = "Start at a time, such as 2030-01-31T08:00:00Z, or a duration before now, such as 2h.")
  private @Nullable Instant fromTime;

  @Option(names = "--consumer", paramLabel = "NAME", converter = Converters.ConsumerNameConverter.class,
      description = "Start at this consumer's checkpoint.")
  private @Nullable String consumerName;

  @Option(names = "--commit", arity = "0..1", paramLabel = "on-write", preprocessor = CommitMode.Parser.class,
      converter = CommitMode.Parser.class,
      description = "With --consumer: fence its running instance, and move its checkpoint past the records that a "
          + "terminal, a regular file or --exec has taken. A pipe needs --commit=on-write, which also checkpoints "
          + "records that a later process loses.")
  private @Nullable CommitMode commitMode;

  @Option(names = "--exec", paramLabel = "COMMAND", description = "With --commit: pass the records to this Bash "
      + "command's standard input, and checkpoint them if it exits with 0. With --follow, it runs repeatedly.")
  private @Nullable String shellCommand;

  @Option(names = {"-f", "--follow"}, description = "Wait for new records at the end of the log.")
  private boolean follow;

  @Option(names = "--limit", paramLabel = "COUNT", converter = Converters.NonNegativeConverter.class,
      description = "Stop after this many records.")
  private long remainingCount = Long.MAX_VALUE;

  @Option(names = "--node", paramLabel = "N", converter = Converters.NodeIdConverter.class,
      description = "Read only from the replica on this node.")
  private int nodeId;

  @Option(names = "--proxy", paramLabel = "HOST:PORT", description = "Read only from this read proxy.")
  private @Nullable String proxyAddress;

  @Option(names = "--local", description = "Need no majority. Records are committed, but the newest may be missing.")
  private boolean local;

  @Option(names = "--base64", description = "Print keys and values in Base64.")
  private boolean base64;

  @Option(names = "--values-only", description = "Without --json: print only the values.")
  private boolean valuesOnly;

  @Option(names = "--position-token-output", paramLabel = "FILE", description = "Write the position token to this "
      + "file when the read ends. With --json, each record also has it.")
  private @Nullable Path tokenFile;

  @Mixin
  private PositionOptions position = new PositionOptions();

  @Mixin
  private FilterOptions filter = new FilterOptions();

  @Option(names = "--join", description = "With --commit and --follow: share the consumer's shards, or the log's "
      + "partitions, with its other instances.")
  private boolean joins;

  /** Follows the last printed record. */
  private long printedOffset;

  private interface RecordSink {
    /** Prints {@code batch} and possibly later records, and returns once a checkpoint may cover them. */
    void deliverRecords(RecordBatch batch) throws IOException, InterruptedException;
  }

  @Override
  protected void run(TidemarkClient client) throws IOException, InterruptedException {
    if (Stream.of(fromOffset, fromTime, consumerName).filter(Objects::nonNull).count() > 1) {
      throw createUsageError("--from, --from-time and --consumer exclude each other");
    }
    if (shellCommand != null && commitMode != CommitMode.ON_DELIVERY) {
      throw createUsageError("--exec needs --commit, without =on-write");
    }
    if (commitMode != null && consumerName == null) {
      throw createUsageError("--commit needs --consumer");
    }
    if (tokenFile != null && (commitMode != null || (follow && remainingCount == Long.MAX_VALUE))) {
      throw createUsageError("--position-token-output excludes --commit, and --follow without --limit");
    }
    if (joins && (commitMode == null || !follow || remainingCount != Long.MAX_VALUE)) {
      throw createUsageError("--join needs --commit and --follow, and excludes --limit");
    }
    if (nodeId != 0 && proxyAddress != null) {
      throw createUsageError("--node and --proxy exclude each other");
    }
    ReadOptions start =
        TextArguments.selectReadStart(fromOffset, fromTime, consumerName).follow(follow).local(local).node(nodeId)
            .filter(filter.getFilter());
    ReadOptions options = position.addToken(proxyAddress == null ? start : start.proxy(proxyAddress));
    RecordPrinter printer = createPrinter(getOutput());
    boolean isPartitioned = openThroughOutage(() -> client.getAdmin().getPartitionCount(logName)) > 0;
    if (joins) {
      consumeShards(client, options, isPartitioned);
    } else if (isPartitioned) {
      readPartitions(client, options, printer);
    } else if (shellCommand != null) {
      var command = new RecordCommand(shellCommand, getOutput());
      LogConsumer consumer = openThroughOutage(() -> client.openConsumer(logName, options));
      consumeRecords(consumer, batch -> command.processRecords(input -> printCommandInput(batch, consumer, input)));
    } else if (commitMode != null) {
      // An output that is refused must not fence the running instance.
      var delivery = new OutputDelivery(getOutput(), commitMode);
      LogConsumer consumer = openThroughOutage(() -> client.openConsumer(logName, options));
      consumeRecords(consumer, batch -> {
        printBatch(batch, consumer.getPositionToken(), printer);
        delivery.deliverOutput();
      });
    } else {
      LogReader reader = openThroughOutage(() -> client.openReader(logName, options));
      while (remainingCount > 0 && !reader.isAtEnd()) {
        RecordBatch batch = reader.poll(POLL_TIMEOUT);
        printBatch(batch, reader.getPositionToken(), printer);
        getOutput().flush();
      }
      if (tokenFile != null) {
        Files.writeString(tokenFile, reader.getPositionToken() + "\n");
      }
    }
  }

  private RecordPrinter createPrinter(Output output) {
    var printer = new RecordPrinter(output, base64, valuesOnly);
    Partitions.findIndex(logName).ifPresent(partition -> printer.setPartition(partition, false));
    return printer;
  }

  private void readPartitions(TidemarkClient client, ReadOptions options, RecordPrinter printer)
      throws IOException, InterruptedException {
    if (tokenFile != null || shellCommand != null) {
      throw createUsageError("on a partitioned log, --exec and --position-token-output need --partition");
    }
    OutputDelivery delivery = commitMode == null ? null : new OutputDelivery(getOutput(), commitMode);
    PartitionedReader reader = openThroughOutage(() -> delivery == null ? client.openPartitionedReader(logName, options)
        : client.openPartitionedConsumer(logName, options));
    var checkpoints = new PartitionCheckpoints(reader);
    while (remainingCount > 0 && !reader.isAtEnd()) {
      PartitionBatch batch;
      try {
        batch = reader.poll(POLL_TIMEOUT).orElse(null);
      } catch (TidemarkException e) {
        // A partition that could not be opened fails last, and the delivered records of the others still count.
        if (!follow) {
          checkpoints.awaitCheckpoints();
        }
        throw e;
      }
      if (batch != null) {
        printer.setPartition(batch.partition(), true);
        printBatch(batch.records(), reader.getPositionToken(batch.partition()), printer);
        if (delivery == null) {
          getOutput().flush();
        } else {
          if (!batch.records().isEmpty()) {
            delivery.deliverOutput();
          }
          checkpoints.startCheckpoint(batch.partition(),
              remainingCount > 0 ? batch.records().nextOffset() : printedOffset);
        }
      }
      checkpoints.repeatFailedCheckpoints();
    }
    checkpoints.awaitCheckpoints();
  }

  /** With {@code --follow}, repeats an opening that found no majority. A wrong address still fails. */
  private <T> T openThroughOutage(Supplier<T> open) {
    while (true) {
      try {
        return open.get();
      } catch (TidemarkException e) {
        if (!follow || e.getCode() != ErrorCode.NO_QUORUM && e.getCode() != ErrorCode.OUTCOME_UNKNOWN
            && e.getCode() != ErrorCode.OVERLOADED) {
          throw e;
        }
      }
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A checkpoint that fails is repeated after the next poll.
  private void consumeShards(TidemarkClient client, ReadOptions options, boolean isPartitioned)
      throws IOException, InterruptedException {
    RecordCommand command = shellCommand == null ? null : new RecordCommand(shellCommand, getOutput());
    OutputDelivery delivery =
        command == null ? new OutputDelivery(getOutput(), Objects.requireNonNull(commitMode)) : null;
    try (ShardedConsumer consumer = openThroughOutage(() -> client.joinConsumer(logName, options))) {
      while (true) {
        RecordBatch batch = consumer.poll(POLL_TIMEOUT);
        Consumer<Output> printRecords = output -> {
          RecordPrinter printer = createPrinter(output);
          if (isPartitioned) {
            printer.setPartition(consumer.getPartition(), true);
          }
          printBatch(batch, consumer.getPositionToken(), printer);
        };
        if (!batch.isEmpty() && command != null) {
          command.processRecords(printRecords);
        } else if (!batch.isEmpty() && delivery != null) {
          printRecords.accept(getOutput());
          delivery.deliverOutput();
        }
        consumer.checkpointAsync();
      }
    }
  }

  private void consumeRecords(LogConsumer consumer, RecordSink sink) throws IOException, InterruptedException {
    long writtenOffset = consumer.getNextOffset();
    CompletableFuture<Long> checkpoint = CompletableFuture.completedFuture(writtenOffset);
    while (remainingCount > 0 && !consumer.isAtEnd()) {
      long previousOffset = writtenOffset;
      RecordBatch batch = consumer.poll(POLL_TIMEOUT);
      if (!batch.isEmpty()) {
        sink.deliverRecords(batch);
      }
      writtenOffset = remainingCount > 0 ? consumer.getNextOffset() : printedOffset;
      // A checkpoint that failed during an outage is repeated, even if no more records arrive.
      if (writtenOffset > previousOffset || checkpoint.isCompletedExceptionally()) {
        checkpoint = consumer.checkpointAsync(writtenOffset);
      }
    }
    if (writtenOffset > consumer.getCheckpointOffset()) {
      consumer.checkpoint(writtenOffset);
    }
  }

  /** Prints the input of one run of {@code --exec}: all records, or with {@code --follow} those that have arrived. */
  private void printCommandInput(RecordBatch firstBatch, LogConsumer consumer, Output input) {
    RecordPrinter printer = createPrinter(input);
    long startNanos = System.nanoTime();
    RecordBatch batch = firstBatch;
    printBatch(batch, consumer.getPositionToken(), printer);
    while (remainingCount > 0 && !consumer.isAtEnd()
        && (!follow || !batch.isEmpty() && System.nanoTime() - startNanos < MAX_EXEC_INPUT_NANOS)) {
      batch = consumer.poll(follow ? Duration.ZERO : POLL_TIMEOUT);
      printBatch(batch, consumer.getPositionToken(), printer);
    }
  }

  /** Prints the records up to {@code --limit}, without a flush. */
  private void printBatch(RecordBatch batch, PositionToken token, RecordPrinter printer) {
    String tokenText = token.toString();
    for (Iterator<LogRecord> records = batch.iterator(); remainingCount > 0 && records.hasNext(); remainingCount--) {
      LogRecord record = records.next();
      printer.printRecord(record, tokenText);
      printedOffset = record.offset() + 1;
    }
  }
}
