package io.tidemark.cli.command;

import io.tidemark.api.OperationFailure;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ErrorCode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Prints a command's failure as text on standard error or as JSON on standard output, and picks the exit status. */
public final class FailureReporter {
  private final Output output;

  public FailureReporter(Output output) {
    this.output = output;
  }

  public int reportUsageError(ParameterException failure) {
    printFailure("USAGE", failure.getMessage() + describeAlternatives(failure) + ". See '"
        + failure.getCommandLine().getCommandSpec().qualifiedName() + " --help'.");
    return ExitCode.USAGE;
  }

  public int reportFailure(Throwable failure) {
    String message = String.valueOf(failure.getMessage());
    switch (failure) {
      case Output.ClosedPipeException _ -> {
        // The reader has all that it needs, as with 'tidemark read LOG | head'.
        return ExitCode.OK;
      }
      case CompletionException wrapper when wrapper.getCause() != null -> {
        return reportFailure(wrapper.getCause());
      }
      // The client's wrapper names the file, which only a FileSystemException does itself.
      case UncheckedIOException wrapper when wrapper.getCause() != null -> {
        IOException cause = wrapper.getCause();
        if (cause instanceof FileSystemException) {
          return reportFailure(cause);
        }
        printFailure("IO_ERROR", message.replace(cause.toString(), String.valueOf(cause.getMessage())));
      }
      case IllegalArgumentException _ -> {
        printFailure(ErrorCode.INVALID_ARGUMENT.name(), message);
        return ExitCode.USAGE;
      }
      case OperationFailure operationFailure -> printFailure(operationFailure);
      case TidemarkException refusal -> printFailure(OperationFailure.fromException(refusal));
      case IOException ioFailure -> printFailure("IO_ERROR", message + describeFileError(ioFailure));
      default -> {
        var stackTrace = new StringWriter();
        failure.printStackTrace(new PrintWriter(stackTrace));
        output.printNotice(stackTrace.toString().strip());
        printFailure(ErrorCode.INTERNAL_ERROR.name(), failure.toString());
      }
    }
    return ExitCode.SOFTWARE;
  }

  private static String describeAlternatives(ParameterException failure) {
    if (failure instanceof UnmatchedArgumentException unmatched && !unmatched.getSuggestions().isEmpty()) {
      return "; the most similar is '" + unmatched.getSuggestions().getFirst() + "'";
    }
    return "Missing required subcommand".equals(failure.getMessage())
        ? "; use one of " + String.join(", ", failure.getCommandLine().getSubcommands().keySet())
        : "";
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

  private void printFailure(String code, String message) {
    printFailure(new OperationFailure(code, message));
  }

  private void printFailure(OperationFailure failure) {
    boolean printed;
    try {
      if (output.isJson()) {
        output.printJson(failure.toJson());
      }
      output.flush();
      printed = output.isJson();
    } catch (UncheckedIOException _) {
      printed = false;
    }
    if (!printed) {
      output.printNotice("tidemark: " + failure.getCode() + ": " + failure.getMessage());
    }
  }
}
