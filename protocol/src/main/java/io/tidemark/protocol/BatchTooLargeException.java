package io.tidemark.protocol;

/** A record batch that exceeds {@link Limits#MAX_BATCH_BYTES}, as sent or decompressed. Its records may be valid. */
public final class BatchTooLargeException extends MalformedDataException {
  private static final long serialVersionUID = 1;

  public BatchTooLargeException(String message) {
    super(message);
  }
}
