package io.tidemark.protocol.record;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;

/** This process cannot load the native library of a compression codec. */
public final class CodecUnavailableException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  CodecUnavailableException(Compression compression, Throwable cause) {
    super("cannot load the library for " + compression + " compression (" + cause
        + "); its java.io.tmpdir must be writable and allow execution", cause);
  }

  /** Returns a node's answer to the producer of the batch. */
  public Failure toFailure() {
    return Failure.of(ErrorCode.INVALID_ARGUMENT,
        "the node " + getMessage() + ". Fix that and restart it, or send GZIP or uncompressed batches");
  }
}
