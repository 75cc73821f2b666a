package io.tidemark.cli.stream;

import io.tidemark.api.OperationFailure;
import io.tidemark.api.TextArguments;
import io.tidemark.cli.command.Converters;
import io.tidemark.cli.command.PositionOptions;
import io.tidemark.client.AppendCondition;
import io.tidemark.client.AppendException;
import io.tidemark.client.NewRecord;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.Units;
import io.tidemark.protocol.record.RecordBatchBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that make all lines of an append one atomic append. */
final class AtomicOptions {
  @Option(names = "--atomic", description = "Store all lines, at most 1,000, at consecutive offsets, or none of them.")
  private boolean isAtomic;

  @Option(names = "--if-end", paramLabel = "OFFSET", converter = Converters.NonNegativeConverter.class,
      description = "Store them only if the log ends at this offset. Implies --atomic.")
  private @Nullable Long endOffset;

  @Option(names = "--if-key-unchanged-since", paramLabel = "OFFSET", converter = Converters.NonNegativeConverter.class,
      description = "Store them only if no record at or after this offset has one of their keys. Implies --atomic, "
          + "and needs the log setting key-conditions=true.")
  private @Nullable Long keyOffset;

  @Mixin
  private PositionOptions position;

  /** Returns the condition, or empty if each line is appended by itself. */
  Optional<AppendCondition> findCondition() {
    return TextArguments.selectCondition(isAtomic, Optional.ofNullable(endOffset), Optional.ofNullable(keyOffset),
        position.findToken());
  }

  /** Reads all lines, so that an invalid one is found before any is stored. */
  static List<NewRecord> readRecords(LineReader reader, LineFormat format, int maxRecordBytes) {
    List<NewRecord> records = new ArrayList<>();
    long totalBytes = 0;
    try {
      for (byte[] line = reader.readLine(); line != null; line = reader.readLine()) {
        NewRecord record = format.parseLine(line);
        totalBytes += RecordBatchBuilder.computeContentBytes(record.key(), record.value(), record.headers());
        if (records.size() == Limits.MAX_ATOMIC_RECORDS || totalBytes > Limits.MAX_RECORD_BYTES) {
          throw createFailure(ErrorCode.LIMIT_EXCEEDED, records.size(), "an atomic append takes at most "
              + Limits.MAX_ATOMIC_RECORDS + " records and " + Units.formatSize(Limits.MAX_RECORD_BYTES));
        }
        records.add(record);
      }
      return records;
    } catch (LineReader.LineTooLongException _) {
      throw createFailure(ErrorCode.RECORD_TOO_LARGE, records.size(), "it exceeds max-record-bytes=" + maxRecordBytes);
    } catch (IllegalArgumentException e) {
      throw createFailure(ErrorCode.INVALID_ARGUMENT, records.size(), String.valueOf(e.getMessage()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static OperationFailure createFailure(ErrorCode code, int lineIndex, String reason) {
    return OperationFailure
        .fromFailedAppend(
            new AppendException(code, "line " + (lineIndex + 1) + ": " + reason + "; nothing was stored"));
  }
}
