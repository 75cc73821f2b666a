package io.tidemark.cli;

/** Ends a command with exit status 1. */
public final class CommandFailure extends RuntimeException {
  private final String code;
  private final JsonObject details;

  /** Creates a failure whose {@code code} appears under the JSON key {@code error}. */
  public CommandFailure(String code, String message) {
    this(code, message, new JsonObject());
  }

  /** Creates a failure whose JSON form also has the fields of {@code details}. */
  public CommandFailure(String code, String message, JsonObject details) {
    super(message);
    this.code = code;
    this.details = details;
  }

  JsonObject getDetails() {
    return details;
  }

  public String getCode() {
    return code;
  }
}
