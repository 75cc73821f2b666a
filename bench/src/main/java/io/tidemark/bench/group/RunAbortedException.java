package io.tidemark.bench.group;

import java.io.IOException;

/** The run has no result, because one of its processes is missing, has failed or has other options. */
public final class RunAbortedException extends IOException {
  private static final long serialVersionUID = 1;

  public RunAbortedException(String message) {
    super(message);
  }
}
