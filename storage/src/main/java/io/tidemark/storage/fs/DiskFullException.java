package io.tidemark.storage.fs;

import java.io.IOException;

/** A file operation failed because the file system has no free space or the quota is used up. */
public final class DiskFullException extends IOException {
  public DiskFullException(String message) {
    super(message);
  }
}
