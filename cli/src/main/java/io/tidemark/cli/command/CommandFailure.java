package io.tidemark.cli.command;

import io.tidemark.api.JsonObject;
import io.tidemark.api.OperationFailure;
/** Ends a command with exit status 1. */
public final class CommandFailure extends OperationFailure {
  /** Creates a failure whose {@code code} appears under the JSON key {@code error}. */
  public CommandFailure(String code, String message) {
    super(code, message);
  }

  /** Creates a failure whose JSON form also has the fields of {@code details}. */
  public CommandFailure(String code, String message, JsonObject details) {
    super(code, message, details);
  }
}
