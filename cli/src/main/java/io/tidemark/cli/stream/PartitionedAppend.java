package io.tidemark.cli.stream;

import io.tidemark.api.OperationFailure;
import io.tidemark.api.RecordJson;
import io.tidemark.cli.command.CommandFailure;
import io.tidemark.cli.command.Output;
import io.tidemark.client.AppendException;
import io.tidemark.client.PartitionOffset;
import io.tidemark.client.PartitionedSession;
import io.tidemark.protocol.ErrorCode;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.util.OptionalInt;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** {@code tidemark append} to the partitions that the keys select. Results are printed in the order of the lines. */
final class PartitionedAppend {
  private static final int MAX_UNPRINTED_LINES = 1 << 17;
  private static final PartitionOffset END_OF_INPUT = new PartitionOffset(-1, -1);

  private final Output output;
  private final LineFormat lineFormat;
  private final int maxRecordBytes;
  private final BlockingQueue<CompletableFuture<PartitionOffset>> results =
      new ArrayBlockingQueue<>(MAX_UNPRINTED_LINES);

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
      output.printNotice("tidemark: lines after line " + lineNumber + " may be stored in other partitions");
      throw e.getCause() instanceof AppendException failure ? OperationFailure.fromFailedLine(failure, lineNumber) : e;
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
        addResult(session.append(lineFormat.parseLine(line)));
      }
      addResult(CompletableFuture.completedFuture(END_OF_INPUT));
    } catch (Throwable error) {
      addResult(CompletableFuture.failedFuture(switch (error) {
        case LineReader.LineTooLongException _ -> new AppendException(ErrorCode.RECORD_TOO_LARGE,
            "the record was not stored: it exceeds max-record-bytes=" + maxRecordBytes);
        case IllegalArgumentException _ -> new AppendException(ErrorCode.INVALID_ARGUMENT,
            "the record was not stored: " + error.getMessage());
        default -> error;
      }));
    }
  }

  private void addResult(CompletableFuture<PartitionOffset> result) {
    try {
      results.put(result);
    } catch (InterruptedException e) {
      throw new IllegalStateException("the input thread was interrupted", e);
    }
  }

  /** Returns false at the end of the input. */
  private boolean printNextResult() throws InterruptedException {
    CompletableFuture<PartitionOffset> next = results.peek();
    if (next == null || !next.isDone()) {
      output.flush();
    }
    PartitionOffset position = results.take().join();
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
