package io.tidemark.transport.tls;

import io.netty.handler.ssl.NotSslRecordException;
import io.tidemark.protocol.Names;
import java.security.cert.CertPathBuilderException;
import java.security.cert.CertPathValidatorException;
import java.util.Objects;

/** Explains TLS failures to an operator. */
public final class TlsErrors {
  private TlsErrors() {}

  /** Returns the innermost cause of {@code error} as one line. */
  public static String describeCause(Throwable error) {
    Throwable cause = error;
    while (cause.getCause() != null) {
      cause = cause.getCause();
    }
    if (cause instanceof NotSslRecordException) {
      return "the other side does not use TLS";
    }
    if (cause instanceof CertPathBuilderException || cause instanceof CertPathValidatorException) {
      return "the certificate is not signed by an authority in the CA file";
    }
    return Names.quote(Objects.requireNonNullElse(cause.getMessage(), cause.toString()));
  }
}
