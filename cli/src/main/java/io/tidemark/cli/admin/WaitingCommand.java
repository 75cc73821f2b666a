package io.tidemark.cli.admin;

import io.tidemark.cli.command.ClientCommand;
import io.tidemark.cli.command.CommandFailure;
import io.tidemark.cli.command.Formats;
import io.tidemark.cli.command.Output;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Units;
import io.tidemark.protocol.message.Response;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import picocli.CommandLine.Option;

/** A command that starts work in the cluster and then, unless told otherwise, shows its progress until it ends. */
abstract class WaitingCommand extends ClientCommand {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  /** Without a terminal, progress is printed as lines at this interval. */
  private static final Duration NOTICE_INTERVAL = Duration.ofSeconds(10);

  /** The option of the commands whose work continues without them. */
  static final class NoWaitOption {
    @Option(names = "--no-wait", description = "Return once the change is recorded.")
    boolean set;
  }

  /**
   * Polls until {@code findRemainingWork} returns nothing. A cluster that does not answer is polled again, since a
   * controller may fail over meanwhile.
   *
   * @param defaultTimeout how long to wait unless {@code --timeout} is given
   */
  final void waitUntilDone(Duration defaultTimeout, Supplier<Optional<String>> findRemainingWork)
      throws InterruptedException {
    Duration timeout = getTimeout(defaultTimeout);
    long startNanos = System.nanoTime();
    long noticeNanos = startNanos;
    Output output = getOutput();
    try {
      for (Optional<String> work = poll(findRemainingWork); work.isPresent(); work = poll(findRemainingWork)) {
        if (System.nanoTime() - startNanos > timeout.toNanos()) {
          throw new CommandFailure("TIMEOUT", "not finished after " + Units.formatDuration(timeout) + ": " + work.get()
              + "; the cluster carries on, and repeating the command waits again");
        }
        if (output.isTerminal()) {
          output.printProgress(work.get());
        } else if (System.nanoTime() - noticeNanos > NOTICE_INTERVAL.toNanos()) {
          noticeNanos = System.nanoTime();
          output.printNotice(work.get());
        }
        Thread.sleep(POLL_INTERVAL);
      }
    } finally {
      if (output.isTerminal()) {
        output.printProgress("");
      }
    }
  }

  /** Returns the work and the time that remain of all moves. */
  static String summarizeMoves(Response.MoveList list) {
    return list.moves().size() + " logs moving, " + list.pendingCount() + " waiting, "
        + Units.formatSize(list.remainingBytes()) + " to copy, " + formatRemainingTime(list.remainingMillis())
        + (list.blockedBy().isEmpty() ? "" : "; " + list.blockedBy());
  }

  static String formatRemainingTime(Optional<Long> millis) {
    return millis.map(value -> "about " + Formats.formatMillis(value) + " left").orElse("time left not known yet");
  }

  private static Optional<String> poll(Supplier<Optional<String>> findRemainingWork) {
    try {
      return findRemainingWork.get();
    } catch (TidemarkException e) {
      if (e.getCode() != ErrorCode.NO_QUORUM && e.getCode() != ErrorCode.UNREACHABLE
          && e.getCode() != ErrorCode.OVERLOADED) {
        throw e;
      }
      return Optional.of(e.getFailure().message());
    }
  }
}
