package io.tidemark.protocol;

/** Bytes that do not follow the format that their reader expects. */
public sealed class MalformedDataException extends RuntimeException permits BatchTooLargeException {
  private static final long serialVersionUID = 1;

  public MalformedDataException(String message) {
    super(message);
  }

  public MalformedDataException(String message, Throwable cause) {
    super(message, cause);
  }
}
