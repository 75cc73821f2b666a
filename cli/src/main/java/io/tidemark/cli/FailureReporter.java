package io.tidemark.cli;

import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.model.MissingRange;
import io.tidemark.protocol.model.SnapshotInfo;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Prints a command's failure as text on standard error or as JSON on standard output, and picks the exit status. */
final class FailureReporter {
  private final Output output;

  FailureReporter(Output output) {
    this.output = output;
  }

  int reportUsageError(ParameterException failure) {
    String suggestion = failure instanceof UnmatchedArgumentException unmatched && !unmatched.getSuggestions().isEmpty()
        ? "; the most similar is '" + unmatched.getSuggestions().getFirst() + "'"
        : "";
    printFailure("USAGE", failure.getMessage() + suggestion + ". See '"
        + failure.getCommandLine().getCommandSpec().qualifiedName() + " --help'.", new JsonObject());
    return ExitCode.USAGE;
  }

  int reportFailure(Throwable failure) {
    String message = String.valueOf(failure.getMessage());
    switch (failure) {
      case Output.ClosedPipeException _ -> {
        // The reader has all that it needs, as with 'tidemark read LOG | head'.
        return ExitCode.OK;
      }
      case CompletionException wrapper when wrapper.getCause() != null -> {
        return reportFailure(wrapper.getCause());
      }
      case UncheckedIOException wrapper when wrapper.getCause() != null -> {
        return reportFailure(wrapper.getCause());
      }
      case IllegalArgumentException _ -> {
        printFailure(ErrorCode.INVALID_ARGUMENT.name(), message, new JsonObject());
        return ExitCode.USAGE;
      }
      case CommandFailure commandFailure -> printFailure(commandFailure.getCode(), message,
          commandFailure.getDetails());
      case TidemarkException refusal -> printFailure(refusal.getCode().name(), message,
          refusal.getFailure().missingRange().map(FailureReporter::convertMissingRange).orElseGet(JsonObject::new));
      case IOException ioFailure -> printFailure("IO_ERROR", message + describeFileError(ioFailure), new JsonObject());
      default -> {
        var stackTrace = new StringWriter();
        failure.printStackTrace(new PrintWriter(stackTrace));
        output.printNotice(stackTrace.toString().strip());
        printFailure(ErrorCode.INTERNAL_ERROR.name(), failure.toString(), new JsonObject());
      }
    }
    return ExitCode.SOFTWARE;
  }

  private static JsonObject convertMissingRange(MissingRange range) {
    return new JsonObject().put("from_offset", range.fromOffset()).put("floor_offset", range.floorOffset())
        .put("snapshot_id", range.snapshot().map(SnapshotInfo::snapshotId))
        .put("snapshot_offset", range.snapshot().map(SnapshotInfo::offset))
        .put("snapshot_kind", range.snapshot().map(SnapshotInfo::kind))
        .put("snapshot_form", range.snapshot().map(SnapshotInfo::form))
        .put("kind_matches", range.kindMatches())
        .put("decision_id", range.decisionId() == 0 ? null : range.decisionId());
  }

  /** The message of these exceptions is only a path. */
  private static String describeFileError(IOException failure) {
    return switch (failure) {
      case NoSuchFileException _ -> ": no such file or directory";
      case AccessDeniedException _ -> ": permission denied";
      case FileAlreadyExistsException _ -> ": a file of that name exists";
      default -> "";
    };
  }

  private void printFailure(String code, String message, JsonObject details) {
    boolean printed;
    try {
      if (output.isJson()) {
        output.printJson(new JsonObject().put("error", code).put("message", message).putAll(details));
      }
      output.flush();
      printed = output.isJson();
    } catch (UncheckedIOException _) {
      printed = false;
    }
    if (!printed) {
      output.printNotice("tidemark: " + code + ": " + message);
    }
  }
}
