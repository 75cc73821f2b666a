package io.tidemark.storage.fs;

import java.io.IOException;

/** A read failed because the device or the file system cannot return the stored content of a block. */
public final class UnreadableBlockException extends IOException {
  public UnreadableBlockException(String message) {
    super(message);
  }
}
