package io.tidemark.cli.stream;

import io.tidemark.api.OperationFailure;
import io.tidemark.api.RecordJson;
import io.tidemark.cli.command.CommandFailure;
import io.tidemark.cli.command.Output;
import io.tidemark.client.AppendException;
import io.tidemark.client.NewRecord;
import io.tidemark.client.PartitionOffset;
import io.tidemark.client.PartitionedSession;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.record.RecordBatchBuilder;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;

/** {@code tidemark append} to the partitions that the keys select. Results are printed in the order of the lines. */
final class PartitionedAppend {
  private static final int MAX_UNPRINTED_LINES = 1 << 17;
  private static final PartitionOffset END_OF_INPUT = new PartitionOffset(-1, -1);

  private final Output output;
  private final LineFormat lineFormat;
  private final int maxRecordBytes;
  private final BlockingQueue<CompletableFuture<PartitionOffset>> results = new LinkedBlockingQueue<>();
  private final Semaphore resultPermits = new Semaphore(MAX_UNPRINTED_LINES);
  /** Set after a failure. No line is submitted from then on, so {@link #results} has all that may be stored. */
  private boolean isStopped;

  PartitionedAppend(Output output, LineFormat lineFormat, int maxRecordBytes) {
    this.output = output;
    this.lineFormat = lineFormat;
    this.maxRecordBytes = maxRecordBytes;
  }

  void appendLines(PartitionedSession session) throws InterruptedException {
    Thread.ofPlatform().daemon().name("tidemark-input").start(() -> submitLines(session));
    long lineNumber = 1;
    try {
      while (printNextResult()) {
        lineNumber++;
      }
      output.flush();
    } catch (CompletionException e) {
      throw e.getCause() instanceof AppendException failure
          ? OperationFailure.fromFailedLine(failure, lineNumber, stopSubmitting())
          : e;
    } catch (Output.ClosedPipeException _) {
      throw new CommandFailure("IO_ERROR",
          "standard output was closed, so lines after line " + lineNumber + " may not have been appended");
    }
  }

  private void submitLines(PartitionedSession session) {
    var reader =
        new LineReader(new FileInputStream(FileDescriptor.in).getChannel(), lineFormat.getMaxLineBytes(maxRecordBytes));
    try {
      for (byte[] line = reader.readLine(); line != null; line = reader.readLine()) {
        NewRecord record = lineFormat.parseLine(line);
        // Its partition would refuse it only after others have taken later lines.
        if (RecordBatchBuilder.computeContentBytes(record.key(), record.value(), record.headers()) > maxRecordBytes) {
          throw createTooLarge();
        }
        resultPermits.acquire();
        if (!submitRecord(session, record)) {
          return;
        }
      }
      results.add(CompletableFuture.completedFuture(END_OF_INPUT));
    } catch (Throwable error) {
      results.add(CompletableFuture.failedFuture(switch (error) {
        case LineReader.LineTooLongException _ -> createTooLarge();
        case IllegalArgumentException _ -> new AppendException(ErrorCode.INVALID_ARGUMENT,
            "the record was not stored: " + error.getMessage());
        default -> error;
      }));
    }
  }

  private AppendException createTooLarge() {
    return new AppendException(ErrorCode.RECORD_TOO_LARGE,
        "the record was not stored: it exceeds max-record-bytes=" + maxRecordBytes);
  }

  private synchronized boolean submitRecord(PartitionedSession session, NewRecord record) {
    return !isStopped && results.add(session.append(record));
  }

  /** Returns the results of the submitted lines that are not printed. */
  private synchronized List<CompletableFuture<PartitionOffset>> stopSubmitting() {
    isStopped = true;
    return results.stream()
        .filter(result -> result.state() != Future.State.SUCCESS || !result.resultNow().equals(END_OF_INPUT)).toList();
  }

  /** Returns false at the end of the input. */
  private boolean printNextResult() throws InterruptedException {
    CompletableFuture<PartitionOffset> next = results.peek();
    if (next == null || !next.isDone()) {
      output.flush();
    }
    PartitionOffset position = results.take().join();
    resultPermits.release();
    if (position.equals(END_OF_INPUT)) {
      return false;
    }
    if (output.isJson()) {
      output.printJson(generator -> RecordJson.writeAcknowledgement(generator, OptionalInt.of(position.partition()),
          position.offset(), null));
    } else {
      output.printLine(position.partition() + "\t" + position.offset());
    }
    return true;
  }
}
