package io.tidemark.cli.command;

import io.tidemark.api.JsonObject;
import io.tidemark.archive.store.ArchiveException;
import io.tidemark.protocol.ErrorCode;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Collects the damaged logs of an archive, so that a command handles all others before it fails. */
public final class DamagedLogs {
  private final Output output;
  private final Set<String> logNames = new LinkedHashSet<>();
  private String firstMessage = "";

  public DamagedLogs(Output output) {
    this.output = output;
  }

  /** Prints the damage on standard error. Throws {@code failure} if it shows that the store is unavailable. */
  public void recordDamage(String logName, ArchiveException failure) {
    String message = String.valueOf(failure.requireDamage().getMessage());
    firstMessage = logNames.isEmpty() ? message : firstMessage;
    logNames.add(logName);
    output.printNotice("Log " + logName + " is damaged: " + message);
  }

  /** Runs {@code action}, and records the damage that ends it. */
  public void runForLog(String logName, Runnable action) {
    try {
      action.run();
    } catch (ArchiveException e) {
      recordDamage(logName, e);
    }
  }

  public Set<String> getLogNames() {
    return Set.copyOf(logNames);
  }

  public boolean isEmpty() {
    return logNames.isEmpty();
  }

  /** Fails with CORRUPT_DATA if any log is damaged. */
  public void requireNone() {
    if (!logNames.isEmpty()) {
      throw new CommandFailure(ErrorCode.CORRUPT_DATA.name(),
          firstMessage + (logNames.size() == 1 ? "" : "; " + (logNames.size() - 1) + " more log(s) are damaged"),
          new JsonObject().put("damaged_logs", List.copyOf(logNames)));
    }
  }
}
