package io.tidemark.protocol.record;

/** This process cannot load the native library of a compression codec. */
public final class CodecUnavailableException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  CodecUnavailableException(Compression compression, Throwable cause) {
    super("cannot load the library for " + compression + " compression (" + cause
        + "); its java.io.tmpdir must be writable and allow execution", cause);
  }
}
