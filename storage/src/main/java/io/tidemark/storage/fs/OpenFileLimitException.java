package io.tidemark.storage.fs;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.stream.IntStream;

/** A file could not be opened because the process or the system has no free descriptor. Nothing was written. */
public final class OpenFileLimitException extends IOException {
  public OpenFileLimitException(String message) {
    super(message);
  }

  /** Returns whether {@code failure} or a cause of it is this error, which the JDK reports only as translated text. */
  public static boolean isCauseOf(Throwable failure) {
    return failure instanceof OpenFileLimitException
        || failure instanceof FileSystemException system
            && IntStream.of(Libc.EMFILE, Libc.ENFILE).mapToObj(Libc::describeErrno)
                .anyMatch(String.valueOf(system.getReason())::startsWith)
        || failure.getCause() != null && isCauseOf(failure.getCause());
  }
}
