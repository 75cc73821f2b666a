package io.tidemark.storage.fs;

import java.io.IOException;
import java.nio.file.FileSystemException;

/** A file could not be opened because the process or the system has no free descriptor. Nothing was written. */
public final class OpenFileLimitException extends IOException {
  public OpenFileLimitException(String message) {
    super(message);
  }

  /** Returns whether {@code failure} or a cause of it is this error, which the JDK reports only as text. */
  public static boolean isCauseOf(Throwable failure) {
    return failure instanceof OpenFileLimitException
        || failure instanceof FileSystemException system
            && String.valueOf(system.getReason()).startsWith("Too many open files")
        || failure.getCause() != null && isCauseOf(failure.getCause());
  }
}
