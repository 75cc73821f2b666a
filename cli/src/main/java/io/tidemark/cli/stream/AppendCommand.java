package io.tidemark.cli.stream;

import io.tidemark.api.DuplicateCheck;
import io.tidemark.api.OperationFailure;
import io.tidemark.api.RecordJson;
import io.tidemark.cli.command.CommandFailure;
import io.tidemark.cli.command.Converters;
import io.tidemark.cli.command.LogCommand;
import io.tidemark.cli.command.Output;
import io.tidemark.client.AppendCondition;
import io.tidemark.client.AppendException;
import io.tidemark.client.AppendSession;
import io.tidemark.client.NewRecord;
import io.tidemark.client.PositionToken;
import io.tidemark.client.ReadOptions;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Partitions;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * {@code tidemark append}. One thread reads and submits lines while another prints their offsets, so that an offset or
 * a failure appears at once, even while standard input is idle.
 */
@Command(name = "append", description = "Append each line of standard input as a record, and print its offset once a "
    + "majority has flushed it. The bytes of a line are stored unchanged, without the line feed.")
public final class AppendCommand extends LogCommand {
  private static final long MIN_IDLE_TIMEOUT_NANOS = 10_000_000;
  private static final long INPUT_POLL_NANOS = 1_000_000;
  private static final int MAX_UNPRINTED_LINES = 1 << 17;
  private static final long END_OF_INPUT = -1;
  private static final long ALREADY_STORED = -2;

  @Option(names = "--session", paramLabel = "NAME", converter = Converters.NameConverter.class,
      description = "Append in this named session, and fence its previous holder.")
  private @Nullable String sessionName;

  @Option(names = "--first-number", paramLabel = "NUMBER", converter = Converters.NonNegativeConverter.class,
      description = "With --session: number the lines from here, and skip those that the session has stored. "
          + "Repeating the command with the same input then appends each line once.")
  private @Nullable Long firstNumber;

  @Mixin
  private LineFormat lineFormat;

  @Mixin
  private AtomicOptions atomicOptions;

  /** One future per line, in order: an offset, {@link #ALREADY_STORED}, and finally {@link #END_OF_INPUT}. */
  private final BlockingQueue<CompletableFuture<Long>> results = new ArrayBlockingQueue<>(MAX_UNPRINTED_LINES);

  private long lastSearchNanos;

  @Override
  protected void run(TidemarkClient client) throws InterruptedException {
    lineFormat.validateOptions();
    if (firstNumber != null && sessionName == null) {
      throw createUsageError("--first-number needs --session, which remembers the numbers");
    }
    Optional<AppendCondition> condition = atomicOptions.findCondition();
    if (condition.isEmpty() && firstNumber == null && client.getAdmin().getPartitionCount(logName) > 0) {
      new PartitionedAppend(getOutput(), lineFormat, client.getAdmin().getSettings(logName).settings().maxRecordBytes())
          .appendLines(sessionName == null ? client.openPartitionedSession(logName)
              : client.openPartitionedSession(logName, sessionName));
      return;
    }
    AppendSession session =
        sessionName == null ? client.openSession(logName) : client.openSession(logName, sessionName);
    if (condition.isPresent()) {
      appendAtomically(client, session, condition.get());
      return;
    }
    Thread.ofPlatform().daemon().name("tidemark-input").start(() -> submitLines(client, session));
    try {
      printResults();
      getOutput().flush();
    } catch (Output.ClosedPipeException _) {
      throw new CommandFailure("IO_ERROR", "standard output was closed, so the rest of the input may not have been "
          + "appended; redirect it to /dev/null to discard the offsets");
    }
  }

  private void appendAtomically(TidemarkClient client, AppendSession session, AppendCondition condition) {
    List<NewRecord> records =
        AtomicOptions.readRecords(openInput(session, () -> {}), lineFormat, session.getMaxRecordBytes());
    if (records.isEmpty()) {
      if (!condition.equals(AppendCondition.NONE)) {
        throw new IllegalArgumentException("standard input is empty, so the condition was not checked");
      }
    } else if (firstNumber != null && firstNumber <= session.getLastNumber()) {
      DuplicateCheck.requireWholeRepetition(firstNumber, records.size(), session.getLastNumber());
      try (DuplicateCheck duplicates = createDuplicateCheck(client, session)) {
        duplicates.checkRecords(firstNumber, records);
      }
      IntStream.range(0, records.size()).forEach(index -> printOffset(ALREADY_STORED, index));
    } else {
      long firstOffset = awaitOffset(firstNumber == null ? session.appendAll(records, condition)
          : session.appendAll(firstNumber, records, condition), OperationFailure::fromFailedAppend);
      IntStream.range(0, records.size()).forEach(index -> printOffset(firstOffset + index, index));
    }
  }

  private DuplicateCheck createDuplicateCheck(TidemarkClient client, AppendSession session) {
    return new DuplicateCheck(session.getSequenceRanges(), session.getLastNumber(), session.createNumberLookup(),
        offset -> client.openReader(logName, ReadOptions.fromOffset(offset).positionToken(PositionToken.ANY)));
  }

  private LineReader openInput(AppendSession session, LineReader.ReadListener beforeRead) {
    return new LineReader(new FileInputStream(FileDescriptor.in).getChannel(),
        lineFormat.getMaxLineBytes(session.getMaxRecordBytes()), beforeRead);
  }

  private void submitLines(TidemarkClient client, AppendSession session) {
    long storedNumber = session.getLastNumber();
    DuplicateCheck duplicates = createDuplicateCheck(client, session);
    LineReader reader = openInput(session, () -> confirmIfInputIsIdle(duplicates));
    try {
      for (long lineIndex = 0; true; lineIndex++) {
        byte[] line = reader.readLine();
        if (line == null) {
          addDuplicates(duplicates.confirmRemaining());
          addResult(CompletableFuture.completedFuture(END_OF_INPUT));
          return;
        } else if (firstNumber == null) {
          addResult(session.append(lineFormat.parseLine(line)));
        } else if (firstNumber + lineIndex > storedNumber) {
          addDuplicates(duplicates.confirmRemaining());
          duplicates.close();
          addResult(session.append(firstNumber + lineIndex, lineFormat.parseLine(line)));
        } else {
          addDuplicates(duplicates.checkRecord(firstNumber + lineIndex, lineFormat.parseLine(line), lineIndex + 1));
        }
      }
    } catch (LineReader.LineTooLongException _) {
      addResult(failLine(duplicates, new AppendException(ErrorCode.RECORD_TOO_LARGE, "the record was not "
          + "stored: it exceeds max-record-bytes=" + session.getMaxRecordBytes() + "; split it, or raise the limit "
          + "with 'tidemark log update " + Partitions.getLogName(logName) + " --set max-record-bytes=SIZE'")));
    } catch (IllegalArgumentException e) {
      addResult(failLine(duplicates,
          new AppendException(ErrorCode.INVALID_ARGUMENT, "the record was not stored: " + e.getMessage())));
    } catch (Throwable e) {
      addResult(CompletableFuture.failedFuture(e));
    }
  }

  /** The writer of the input may wait for a result. The timeout limits repeated searches to half of the time. */
  private void confirmIfInputIsIdle(DuplicateCheck duplicates) throws IOException {
    long startNanos = System.nanoTime();
    while (duplicates.hasDeferredRecords() && System.in.available() == 0) {
      long nowNanos = System.nanoTime();
      if (nowNanos - startNanos < Math.max(MIN_IDLE_TIMEOUT_NANOS, lastSearchNanos)) {
        LockSupport.parkNanos(INPUT_POLL_NANOS);
      } else {
        long confirmedCount = duplicates.confirmDeferred();
        lastSearchNanos = System.nanoTime() - nowNanos;
        addDuplicates(confirmedCount);
      }
    }
  }

  /** An earlier line that is still unconfirmed fails first, because results are in the order of the lines. */
  private CompletableFuture<Long> failLine(DuplicateCheck duplicates, AppendException failure) {
    try {
      addDuplicates(duplicates.confirmRemaining());
      return CompletableFuture.failedFuture(failure);
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private void addDuplicates(long lineCount) {
    for (long index = 0; index < lineCount; index++) {
      addResult(CompletableFuture.completedFuture(ALREADY_STORED));
    }
  }

  private void addResult(CompletableFuture<Long> result) {
    try {
      results.put(result);
    } catch (InterruptedException e) {
      throw new IllegalStateException("the input thread was interrupted", e);
    }
  }

  private void printResults() throws InterruptedException {
    for (long lineIndex = 0; true; lineIndex++) {
      CompletableFuture<Long> result = results.poll();
      if (result == null || !result.isDone()) {
        getOutput().flush();
      }
      long lineNumber = lineIndex + 1;
      long offset = awaitOffset(result == null ? results.take() : result,
          failure -> OperationFailure.fromFailedLine(failure, lineNumber));
      if (offset == END_OF_INPUT) {
        return;
      }
      printOffset(offset, lineIndex);
    }
  }

  private static long awaitOffset(CompletableFuture<Long> result,
      Function<AppendException, OperationFailure> convertFailure) {
    try {
      return result.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof AppendException failure) {
        throw convertFailure.apply(failure);
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  private void printOffset(long offset, long lineIndex) {
    if (!getOutput().isJson()) {
      getOutput().printLine(offset == ALREADY_STORED ? "duplicate" : Long.toString(offset));
      return;
    }
    getOutput().printJson(generator -> RecordJson.writeAcknowledgement(generator, Partitions.findIndex(logName),
        offset == ALREADY_STORED ? null : offset, firstNumber == null ? null : firstNumber + lineIndex));
  }
}
