package io.tidemark.cli;

import io.tidemark.protocol.ErrorCode;

/** Ends a command with exit status 1, for a cause that has no {@link ErrorCode}. */
public final class CommandFailure extends RuntimeException {
  private final String code;

  /** Creates a failure whose {@code code} appears under the JSON key {@code error}. */
  public CommandFailure(String code, String message) {
    super(message);
    this.code = code;
  }

  public String getCode() {
    return code;
  }
}
